package crdt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/internal/base/quickjson"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Why an edit may be refused.
var (
	ErrBadDocument = errors.New("bad document")
	ErrTooLarge    = errors.New("document too large")
	ErrNotCounter  = errors.New("not a counter")
	ErrOverflow    = errors.New("counter would pass 64 bits")
)

// Op is a kind of edit.
type Op uint8

// The edits. Patch follows RFC 7396, and Increment is nested like it.
const (
	Put Op = iota
	Patch
	Increment
	Delete
)

// Edit is a checked request to change one document.
type Edit struct {
	op     Op
	fields []field
	parts  []Edit // that a [Combination] has made it of
	// Claim makes the edit exclusive: of concurrent claims, one stands.
	// The caller has checked the condition itself.
	Claim bool
	// AnyVersion says that the condition was only that the document exists.
	AnyVersion bool
	// TTL, if positive, is the number of milliseconds after which the document
	// expires. If negative, the document no longer expires. With zero, a put clears
	// the deadline and other edits leave it alone.
	TTL int64
	// Absolute says that the client named the deadline as a time of day.
	Absolute bool
	// Overdue is how much sooner than its TTL such a deadline is, so that it can lie before the write.
	Overdue int64
}

// field is one member of an edit's body.
type field struct {
	name string
	form form // formAbsent removes, and formCount increments
	// onlyAdds says that it is an object of an increment, and so replaces no value.
	onlyAdds bool
	text     string
	added    amount
	members  []field // in name order
}

// ParseEdit checks an edit's body, which a Delete does not have.
func ParseEdit(op Op, body []byte) (Edit, error) { return parseEdit(op, body, true) }

// ParseOwnEdit is [ParseEdit] for what a node writes by itself, to which no limit on size applies.
func ParseOwnEdit(op Op, body []byte) (Edit, error) { return parseEdit(op, body, false) }

// parseEdit applies the limits on size only if it is limited.
func parseEdit(op Op, body []byte, limited bool) (Edit, error) {
	if op == Delete {
		return Edit{op: op}, nil
	}
	text, err := quickjson.Compact(body)
	if err != nil {
		return Edit{}, fmt.Errorf("%w: %w", ErrBadDocument, err)
	}
	switch {
	case limited && len(text) > MaxDocBytes:
		return Edit{}, Size{JSON: len(text)}.Check()
	case text[0] != '{':
		return Edit{}, fmt.Errorf("%w: it must be a JSON object", ErrBadDocument)
	case !utf8.Valid(text):
		return Edit{}, fmt.Errorf("%w: it must be UTF-8", ErrBadDocument)
	}
	p := parser{op: op, rest: string(text), members: make([]field, 0, min(bytes.Count(text, []byte(`":`)), usualMembers))}
	fields, err := p.object(1, 0)
	if op == Put {
		p.size.JSON = len(text) + p.respelt
	}
	if err == nil && limited {
		err = p.size.Check()
	}
	return Edit{op: op, fields: fields}, err
}

// parser splits compact JSON, which is known to be valid, into fields. Unlike
// a general decoder it keeps the text of arrays and scalars as they were sent.
type parser struct {
	op   Op
	rest string
	size Size // but for its JSON
	// members has those of the objects that are open.
	members []field
	// respelt is how much longer the names are as a read spells them. It gives a line break six bytes.
	respelt int
}

var errTooDeep = fmt.Errorf("%w: nested more than %d levels deep", ErrBadDocument, MaxDepth)

func (p *parser) object(depth, pathBytes int) ([]field, error) {
	if depth > MaxDepth {
		return nil, errTooDeep
	}
	first := len(p.members)
	for p.rest = p.rest[1:]; p.rest[0] != '}'; p.rest = strings.TrimPrefix(p.rest, ",") {
		f, err := p.member(depth, pathBytes)
		if err != nil {
			return nil, err
		}
		p.members = append(p.members, f)
	}
	p.rest = p.rest[1:]
	fields := inNameOrder(p.members[first:])
	p.members = p.members[:first]
	return fields, nil
}

// inNameOrder copies an object's members. Of those with one name the last counts, as in most JSON readers.
// They are large, so it sorts their positions.
func inNameOrder(members []field) (fields []field) {
	order := make([]int, 0, usualMembers)
	for i := range members {
		order = append(order, i)
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Or(strings.Compare(members[i].name, members[j].name), j-i) })
	fields = slices.Grow(fields, len(members))
	for _, i := range order {
		if len(fields) == 0 || fields[len(fields)-1].name != members[i].name {
			fields = append(fields, members[i])
		}
	}
	return fields
}

// usualMembers is as many as most documents have.
const usualMembers = 32

func (p *parser) member(depth, pathBytes int) (f field, err error) {
	n := stringLen(p.rest)
	f.name = p.rest[1 : n-1]
	if strings.Contains(f.name, `\`) {
		quoted := []byte(p.rest[:n])
		if err := json.Unmarshal(quoted, &f.name); err != nil {
			return f, fmt.Errorf("%w: %w", ErrBadDocument, err)
		}
		if wire.AlteredByJSON(f.name, quoted) {
			return f, fmt.Errorf("%w: the name %.80s has half of a surrogate pair", ErrBadDocument, quoted)
		}
		p.respelt += len(appendQuoted(nil, f.name)) - n
	}
	p.rest = p.rest[n+1:]
	p.size.addField(pathBytes)
	if p.rest[0] == '{' {
		f.form, f.onlyAdds = formObject, p.op == Increment
		f.members, err = p.object(depth+1, pathBytes+len(Path("").Member(f.name)))
		return f, err
	}
	if f.text, err = p.value(depth); err != nil {
		return f, err
	}
	if p.op == Patch && f.text == "null" {
		f.form = formAbsent
	} else if p.op == Increment {
		n, ok := WholeNumber(f.text)
		if !ok {
			return f, fmt.Errorf("%w: the increment of %q must be a 64-bit integer", ErrBadDocument, f.name)
		}
		f.form, f.added = formCount, oneIncrement(n)
	}
	return f, nil
}

// value takes an array or scalar whole.
func (p *parser) value(depth int) (string, error) {
	for i, open := 0, 0; ; i++ {
		switch c := p.rest[i]; {
		case c == '"':
			i += stringLen(p.rest[i:]) - 1
		case c == '[' || c == '{':
			if open++; depth+open > MaxDepth {
				return "", errTooDeep
			}
		case open == 0 && (c == ',' || c == '}'):
			text := p.rest[:i]
			p.rest = p.rest[i:]
			return text, nil
		case c == ']' || c == '}':
			open--
		}
	}
}

// stringLen is the length of the JSON string that s starts with, quotes included.
func stringLen(s string) int {
	for end := 1; ; {
		end += strings.IndexByte(s[end:], '"') + 1
		before := s[:end-1]
		if backslashes := len(before) - len(strings.TrimRight(before, `\`)); backslashes%2 == 0 {
			return end
		}
	}
}
