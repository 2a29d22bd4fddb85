package crdt

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
)

// A number is its value. Increments add to any whole number that fits 64 bits, however it is spelt: that is the counter's base.
// Before format 10 they add only to one that is spelt as an integer, or that a note has respelt: see merge_spelling.go.

// baseReader gives the number that increments add to, if a value is one.
type baseReader func(text string) (n int64, ok bool)

func (s *State) baseReader() baseReader {
	if s.isBeforeFormat10() {
		return integer
	}
	return WholeNumber
}

// WholeNumber reads a value as an increment does, which takes 12.0 for 12.
func WholeNumber(text string) (n int64, ok bool) { return integer(asInteger(text)) }

// asInteger spells a whole number without a point or a power. It leaves any other text as it is.
func asInteger(text string) string {
	if _, ok := integer(text); ok || text == "" || text[0] > '9' || text[0] == '"' {
		return text
	}
	const mostZeros = 18
	digits, power, _ := strings.Cut(jsonvalue.SpellNumber(text), "e")
	zeros, err := strconv.Atoi(power)
	if digits != "0" && (err != nil || zeros < 0 || zeros > mostZeros) {
		return text
	}
	whole := digits + strings.Repeat("0", zeros)
	if _, ok := integer(whole); !ok {
		return text
	}
	return whole
}

// WithBases returns a snapshot's entries for one key with those long values loaded that increments may add to. They are the only
// long values that merging reads. The changes are the key's other entries. If it loads any it returns a copy, which keeps their pointers.
func WithBases(folded, changes []Entry, format epoch.Format, load func(valuePointer uint32) (string, error)) (_ []Entry, err error) {
	if format.Before(epoch.Format10) {
		return folded, nil
	}
	loaded := folded
	for i := 0; i < len(folded) && err == nil; i++ {
		e := &folded[i]
		if e.ValuePointer == 0 || e.Value != "" || !hasIncrements(folded, e.Path) && !hasIncrements(changes, e.Path) {
			continue
		}
		if &loaded[0] == &folded[0] {
			loaded = slices.Clone(folded)
		}
		loaded[i].Value, err = load(e.ValuePointer)
	}
	return loaded, err
}

// hasIncrements reports whether a path has any, in whichever incarnation.
func hasIncrements(entries []Entry, p Path) bool {
	for len(entries) > 0 {
		in := entries[0].Incarnation
		if len(entriesLike(entries, &Entry{Incarnation: in, Path: p, Kind: Shard})) > 0 {
			return true
		}
		in.Seq++
		next, _ := findSlot(entries, &Entry{Incarnation: in})
		entries = entries[max(next, 1):]
	}
	return false
}

// withoutBases undoes [WithBases], in place.
func withoutBases(entries []Entry) []Entry {
	for i := range entries {
		if entries[i].ValuePointer != 0 {
			entries[i].Value = ""
		}
	}
	return entries
}
