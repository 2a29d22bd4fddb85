package httpapi

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The busy answers are written by hand: encoding/json would parse every
// document again only to copy it. A fuzz test holds these functions to it.

// AppendDocs appends the list of a page's documents. Each is as a GET would give it, view included.
func AppendDocs(b []byte, page *api.Page) []byte {
	b = append(b, '[')
	for i := range page.Docs {
		b = appendDoc(append(comma(b, i), '{'), &page.Docs[i])
		b = append(appendView(b, page.View), '}')
	}
	return append(b, ']')
}

// appendDoc appends a document's members, without the braces around them.
func appendDoc(b []byte, d *api.Doc) []byte {
	b = appendString(append(b, `"key":`...), d.Key)
	b = appendRaw(append(b, `,"doc":`...), d.Doc)
	b = appendString(append(b, `,"version":`...), d.Version)
	b = appendConflicts(append(b, `,"conflicts":`...), d.Conflicts)
	if d.MoreConflicts > 0 {
		b = strconv.AppendInt(append(b, `,"more_conflicts":`...), int64(d.MoreConflicts), 10)
	}
	b = appendStrings(append(b, `,"quarantined":`...), d.Quarantined)
	if d.MoreQuarantined > 0 {
		b = strconv.AppendInt(append(b, `,"more_quarantined":`...), int64(d.MoreQuarantined), 10)
	}
	if d.Expires != nil {
		b = d.Expires.UTC().AppendFormat(append(b, `,"expires":"`...), time.RFC3339Nano)
		b = append(b, '"')
	}
	if len(d.Authors) > 0 {
		authors, _ := marshal(d.Authors) // strings, and times that were once milliseconds
		b = append(append(b, `,"authors":`...), bytes.TrimSpace(authors)...)
	}
	if d.History != nil {
		history, _ := marshal(d.History) // likewise
		b = append(append(b, `,"history":`...), bytes.TrimSpace(history)...)
	}
	return strconv.AppendBool(append(b, `,"final":`...), d.Final)
}

func appendConflicts(b []byte, conflicts map[string][]api.Conflict) []byte {
	if len(conflicts) == 0 {
		return append(b, "{}"...)
	}
	b = append(b, '{')
	for i, field := range slices.Sorted(maps.Keys(conflicts)) {
		b = append(appendString(comma(b, i), field), ":["...)
		for j, c := range conflicts[field] {
			b = appendRaw(append(comma(b, j), `{"value":`...), c.Value)
			b = appendString(append(b, `,"node":`...), c.Node)
			b = c.Time.UTC().AppendFormat(append(b, `,"time":"`...), time.RFC3339Nano)
			b = append(b, `"}`...)
		}
		b = append(b, ']')
	}
	return append(b, '}')
}

// appendView appends a view's members after at least one other.
func appendView(b []byte, v api.View) []byte {
	b = strconv.AppendUint(append(b, `,"epoch":{"number":`...), v.Epoch.Number, 10)
	b = appendString(append(b, `,"hash":`...), v.Epoch.Hash)
	return strconv.AppendBool(append(b, `},"stale":`...), v.Stale)
}

func appendRaw(b, value []byte) []byte {
	if len(value) == 0 {
		return append(b, "null"...)
	}
	return append(b, value...)
}

func appendStrings(b []byte, list []string) []byte {
	b = append(b, '[')
	for i, s := range list {
		b = appendString(comma(b, i), s)
	}
	return append(b, ']')
}

// appendString quotes valid UTF-8, escaping only what JSON requires.
func appendString(b []byte, s string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	plain := 0
	for i := range len(s) {
		switch c := s[i]; {
		case c == '"' || c == '\\':
			b = append(b, s[plain:i]...)
			b = append(b, '\\', c)
			plain = i + 1
		case c < ' ':
			b = append(b, s[plain:i]...)
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
			plain = i + 1
		}
	}
	return append(append(b, s[plain:]...), '"')
}

// comma separates element i of a list from the one before.
func comma(b []byte, i int) []byte {
	if i == 0 {
		return b
	}
	return append(b, ',')
}

// appendTime adds a member to an object that has others, unless the time is zero.
func appendTime(b []byte, name string, t time.Time) []byte {
	if t.IsZero() {
		return b
	}
	return appendString(append(appendString(append(b, ','), name), ':'), t.UTC().Format(time.RFC3339Nano))
}
