package resp

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// Redis has only byte strings, and a document has JSON values. What HSET writes,
// HGET returns byte for byte:
//
//   - An integer, spelt the one way that Redis would count with it, becomes a
//     JSON number, so that it can be incremented by either protocol.
//   - Other text becomes a JSON string, even if it looks like JSON.
//   - Bytes that are not UTF-8 are refused, since any encoding of them would be
//     some text's own.
//
// A JSON string is read as its text, and any other value as its JSON.

const errNotText = refusal("ERR fields and values must be UTF-8: encode binary data, as base64 say")

// hash is a document's top-level fields in name order. It is nil if there is
// no document.
type hash []field

type field struct{ name, value string }

func hashOf(doc []byte) hash {
	if doc == nil {
		return nil
	}
	h := make(hash, 0, 16)
	gjson.ParseBytes(doc).ForEach(func(name, value gjson.Result) bool {
		if value.Type != gjson.String {
			value.Str = value.Raw
		}
		h = append(h, field{name.Str, value.Str})
		return true
	})
	slices.SortFunc(h, func(a, b field) int { return strings.Compare(a.name, b.name) })
	return h
}

func (h hash) get(name string) (value string, ok bool) {
	i, ok := slices.BinarySearchFunc(h, name, func(f field, name string) int { return strings.Compare(f.name, name) })
	if !ok {
		return "", false
	}
	return h[i].value, true
}

// count is how many of the names, which are distinct, the hash has.
func (h hash) count(names []string) (n int64) {
	for _, name := range names {
		if _, ok := h.get(name); ok {
			n++
		}
	}
	return n
}

// parseInteger accepts only the spelling that formatting gives back.
func parseInteger(text string) (int64, bool) {
	if len(text) > len("-9223372036854775808") {
		return 0, false
	}
	n, err := strconv.ParseInt(text, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == text
}

// patch builds a JSON merge patch of top-level fields.
type patch struct {
	body    []byte
	names   []string
	notText bool
}

func (p *patch) set(name, value string) {
	p.member(name)
	if _, ok := parseInteger(value); ok {
		p.body = append(p.body, value...)
	} else {
		p.quote(value)
	}
}

func (p *patch) remove(name string) {
	p.member(name)
	p.body = append(p.body, "null"...)
}

func (p *patch) member(name string) {
	p.names = append(p.names, name)
	p.body = append(p.body, ',')
	p.quote(name)
	p.body = append(p.body, ':')
}

// Write lets an encoder add to the body.
func (p *patch) Write(b []byte) (int, error) {
	p.body = append(p.body, b...)
	return len(b), nil
}

func (p *patch) quote(text string) {
	p.notText = p.notText || !utf8.ValidString(text)
	enc := json.NewEncoder(p)
	enc.SetEscapeHTML(false)
	_ = enc.Encode(text) // neither a string nor Write can fail
}

// finish returns the patch, which has a member at least, and its distinct names.
func (p *patch) finish() (body []byte, names []string, err error) {
	if p.notText {
		return nil, nil, errNotText
	}
	p.body[0] = '{' // in place of the first comma
	slices.Sort(p.names)
	return append(p.body, '}'), slices.Compact(p.names), nil
}
