package leaf

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Bans is a set of removed names and revoked certificates. An upstream tells its leaves of them at once, since an update may be hours away.
// It never changes, and its zero value is empty.
type Bans struct {
	entries []string // sorted
	sum     uint64
}

// Removal is the entry for a name.
func Removal(name string) string { return "n" + name }

// Revocation is the entry for a certificate.
func Revocation(serial string) string { return "s" + serial }

// With returns the set that has some entries too.
func (b Bans) With(entries ...string) Bans {
	if len(entries) == 0 {
		return b
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.entries, entries))))
	return Bans{all, xxh3.HashString(strings.Join(all, " "))}
}

// Entries lists them in order. Nobody may change the result.
func (b Bans) Entries() []string { return b.entries }

// Has reports whether it has an entry.
func (b Bans) Has(entry string) bool {
	_, found := slices.BinarySearch(b.entries, entry)
	return found
}

// Without returns the set that lacks an entry.
func (b Bans) Without(entry string) Bans {
	return Bans{}.With(slices.DeleteFunc(slices.Clone(b.entries), func(e string) bool { return e == entry })...)
}

// tellBans goes before any pulse, so that a leaf hands nothing in until it knows them.
func (sv *Server) tellBans(s *session) {
	if bans := sv.self.Bans; bans.sum != s.bansSum {
		s.bansSum = bans.sum
		for entries := range slices.Chunk(slices.DeleteFunc(slices.Clone(bans.entries), s.told.Bans.Has), bansPerFrame) {
			send(sv.host, s.link, banned{entries})
		}
	}
}
