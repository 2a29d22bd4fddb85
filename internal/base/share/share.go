// Package share says which keys a partial leaf may read and write. Its certificate holds that, so
// the leaf and every upstream go by the same words.
package share

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
)

// A share crosses the link in every handshake, and each of its prefixes costs every update a seek.
const (
	MaxPrefixes     = 256
	maxEncodedBytes = 16 << 10
)

// Prefixes is the keys that start with any of some strings. Invariant: sorted, and none starts with another.
type Prefixes []string

// PrefixesOf returns the fewest prefixes that have the same keys as the given ones.
func PrefixesOf(all ...string) (p Prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(all)) {
		if len(p) == 0 || !strings.HasPrefix(prefix, p[len(p)-1]) {
			p = append(p, prefix)
		}
	}
	return p
}

// Has reports whether it has a key, and so every key that starts with that.
func (p Prefixes) Has(key string) bool {
	i, found := slices.BinarySearch(p, key)
	return found || i > 0 && strings.HasPrefix(key, p[i-1])
}

// Meets reports whether it has any key that starts with a prefix.
func (p Prefixes) Meets(prefix string) bool {
	i, _ := slices.BinarySearch(p, prefix)
	return p.Has(prefix) || i < len(p) && strings.HasPrefix(p[i], prefix)
}

// Within returns the keys that both have.
func (p Prefixes) Within(other Prefixes) Prefixes {
	return PrefixesOf(slices.DeleteFunc(slices.Concat(p, other), func(prefix string) bool { return !p.Has(prefix) || !other.Has(prefix) })...)
}

// Share is what a node may read and write. The zero Share is a depot's, and has every key.
type Share struct {
	Read, Write Prefixes
	// Files is set in no certificate. It says that an extract has the descriptions of the files under Read.
	Files bool
}

// New checks an operator's prefixes. With none at all, the share has every key.
func New(read, write []string) (Share, error) {
	if len(read) > MaxPrefixes || len(write) > MaxPrefixes {
		return Share{}, fmt.Errorf("a leaf may read at most %d prefixes, and write as many", MaxPrefixes)
	}
	for _, prefix := range slices.Concat(read, write) {
		if prefix == "" || len(prefix) > api.MaxKeyBytes || !utf8.ValidString(prefix) {
			return Share{}, fmt.Errorf("prefix %.80q: use 1 to %d bytes of UTF-8", prefix, api.MaxKeyBytes)
		}
	}
	s := Share{Read: PrefixesOf(read...), Write: PrefixesOf(write...)}
	for _, prefix := range s.Write {
		if !s.Read.Has(prefix) {
			return Share{}, fmt.Errorf("a leaf that writes %q must read it too", prefix)
		}
	}
	if len(s.Encode()) > maxEncodedBytes {
		return Share{}, fmt.Errorf("the prefixes take over %d bytes; use fewer or shorter ones", maxEncodedBytes)
	}
	return s, nil
}

// Encode is like a URL's query, such as "read=a&read=b&write=a". It is empty for the zero Share.
func (s Share) Encode() string {
	encoded := url.Values{"read": s.Read, "write": s.Write}.Encode()
	if s.Files {
		return WithFiles + encoded
	}
	return encoded
}

// WithFiles starts the encoding of a share that has [Share.Files].
const WithFiles = "files=1&"

// Parse is the inverse of [Share.Encode]. It refuses anything else, since that may be a limit which a later release has added.
func Parse(encoded string) (Share, error) {
	values, _ := url.ParseQuery(encoded) // what it passes over will be missed below
	s, err := New(values["read"], values["write"])
	if s.Files = s.IsPartial() && values.Has("files"); err == nil && s.Encode() != encoded {
		return Share{}, errors.New("this release does not understand the leaf's prefixes")
	}
	return s, err
}

// IsPartial reports that it lacks some keys.
func (s Share) IsPartial() bool { return s.Read != nil }

// CheckRead refuses a key that the node does not hold.
func (s Share) CheckRead(key string) error {
	return s.check(s.Read.Has(key), "holds only the keys under", s.Read, key)
}

// CheckScan refuses a prefix under which the node can hold no key.
func (s Share) CheckScan(prefix string) error {
	return s.check(s.Read.Meets(prefix), "holds only the keys under", s.Read, prefix)
}

// CheckWrite refuses a key that the node may not write.
func (s Share) CheckWrite(key string) error {
	return s.check(s.Write.Has(key), "may write only the keys under", s.Write, key)
}

func (s Share) check(allowed bool, rule string, p Prefixes, key string) error {
	if allowed || !s.IsPartial() {
		return nil
	}
	const named = 8
	list := fmt.Sprintf("%q", []string(p[:min(len(p), named)]))
	if len(p) > named {
		list += fmt.Sprintf(" and %d more", len(p)-named)
	}
	return api.Errorf(api.CodeOutsideShare, "this leaf %s %s, not %.200q", rule, list, key)
}

// Part returns as much of the share as lies under some prefixes, all of which it must read. With none it is the zero Share.
func (s Share) Part(prefixes []string) (Share, error) {
	part, err := New(prefixes, prefixes)
	if err != nil || !s.IsPartial() {
		return part, err
	}
	if i := slices.IndexFunc(prefixes, func(prefix string) bool { return !s.Read.Has(prefix) }); i >= 0 {
		return Share{}, s.CheckRead(prefixes[i])
	}
	return New(prefixes, s.Write.Within(part.Read))
}
