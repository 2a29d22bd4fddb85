package live

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/codec/ans"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// maxFieldOdds bounds the fields that have odds of their own. Later ones share those.
	maxFieldOdds = 32
	// guardedField is added to the kind in the first byte of a field's name. The path follows.
	guardedField = 0x10
)

// field is a path and a kind of entry that the link has carried.
type field struct {
	path    crdt.Path
	kind    crdt.Kind
	guarded bool
	number  int
	odds    *fieldOdds
}

// fieldOdds is what has been learnt about one field's rows.
type fieldOdds struct {
	next, nextField ans.Odds // about the row that follows
	firstForm, form ans.Odds // by whether the row opens its span
	values          valueOdds
	context         contextOdds
}

// fields numbers a link's. Invariant: list has one for each of names.
type fields struct {
	names dictionary.Dictionary
	list  []*field
	odds  [maxFieldOdds]*fieldOdds
}

// field codes an entry's: by its number plus one, or by zero and then in full. It returns nil if it fails.
func (x *coder) field(odds *ans.Odds, e *crdt.Entry) *field {
	all, number := &x.fields, 0
	if !x.Decoding() {
		first := byte(e.Kind)
		if e.Guarded {
			first |= guardedField
		}
		x.name = append(append(x.name[:0], first), e.Path...)
		if n, known := all.names.Intern(x.name); known {
			number = n + 1
		}
	}
	if number := x.Number(odds, uint64(number)); number > uint64(len(all.list)) {
		x.failed = true
		return nil
	} else if number > 0 {
		return all.list[number-1]
	}
	name := x.literal(&x.odds.nameLength, stringOf(x.name))
	if x.failed = x.failed || name == ""; x.failed {
		return nil
	}
	if x.Decoding() {
		all.names.Add(bytesOf(name))
	}
	return all.add(strings.Clone(name))
}

// add follows the name's being offered to the dictionary.
func (all *fields) add(name string) *field {
	f := &field{path: crdt.Path(name[1:]), kind: crdt.Kind(name[0] &^ guardedField), guarded: name[0]&guardedField != 0}
	if dictionary.Takes(bytesOf(name)) {
		f.number = all.names.Len() - 1
		all.list = append(all.list[:f.number], f)
	}
	odds := &all.odds[f.number%maxFieldOdds]
	if *odds == nil {
		*odds = new(fieldOdds)
	}
	f.odds = *odds
	return f
}
