package zone

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// DeadlineMember is where a grant keeps its deadline. The merge's own expiry will not do: a fold
// elsewhere would take a hold that its home, which is cut off, has renewed in time.
const DeadlineMember = "@home/until"

// Grant is a document of a zone. Its Doc is nil if there is none.
type Grant struct {
	Doc []byte
	// Until is its deadline by the home's clock, in Unix milliseconds, or zero. TTL is how long before that it was set, or negative if it was taken away.
	Until, TTL int64
}

// Due reports whether the home must expire it.
func (g Grant) Due(now int64) bool { return g.Until != 0 && g.Until <= now }

// ReadGrant takes a stored grant apart.
func ReadGrant(stored []byte) Grant {
	name, value := findDeadline(stored)
	if !name.Exists() {
		return Grant{Doc: stored}
	}
	from, to := name.Index, value.Index+len(value.Raw)
	if stored[to] == ',' {
		to++
	} else if stored[from-1] == ',' {
		from--
	}
	return Grant{Doc: slices.Concat(stored[:from], stored[to:]), Until: value.Get("0").Int(), TTL: value.Get("1").Int()}
}

// NamesDeadline reports whether a JSON object has a member that would pass for a deadline.
func NamesDeadline(doc []byte) bool {
	name, _ := findDeadline(doc)
	return name.Exists()
}

func findDeadline(doc []byte) (name, value gjson.Result) {
	if bytes.ContainsAny(doc, `@\`) {
		for name, value := range gjson.ParseBytes(doc).ForEach {
			if name.Str == DeadlineMember {
				return name, value
			}
		}
	}
	return name, value
}

// WithDeadline adds a deadline to a put or a patch, which must be a JSON object.
func WithDeadline(doc []byte, until, ttl int64) []byte {
	return withMember(doc, fmt.Sprintf("[%d,%d]", until, ttl))
}

// WithoutDeadline has a put or a patch take the deadline away. It says so with a value, since the
// merge would hold back no removal if the grant proved late.
func WithoutDeadline(doc []byte) []byte { return WithDeadline(doc, 0, -1) }

func withMember(doc []byte, value string) []byte {
	rest, comma := bytes.TrimSpace(bytes.TrimSpace(doc)[1:]), ","
	if rest[0] == '}' {
		comma = ""
	}
	return append([]byte(`{"`+DeadlineMember+`":`+value+comma), rest...)
}
