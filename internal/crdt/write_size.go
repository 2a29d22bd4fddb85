package crdt

import (
	"fmt"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
)

// Limits on one edit, and on what it makes of a document.
const (
	MaxDocBytes = 1 << 20
	MaxDepth    = jsonvalue.MaxDepth

	// Every entry spells out its path, so one long name over many members would turn a few
	// kilobytes of JSON into megabytes. The names above a document's fields may therefore take
	// MaxPrefixBytes for each field, and SparePrefixBytes more. The limit grows with the fields
	// so that it also bounds a merge of many documents, which a fixed one does not. See journal 103.
	MaxPrefixBytes   = 256
	SparePrefixBytes = 64 << 10
)

// Size is what a document's limits are about.
type Size struct {
	JSON   int
	Fields int // at all levels
	// Prefixes adds up, over the fields, the path of the object that each is in.
	Prefixes int
	// Counters includes those that were removed, and Leftovers is as in [MaxLeftovers]. Only [State.Size] gives them.
	Counters, Leftovers int
}

func (z *Size) addField(prefixBytes int) {
	z.Fields++
	z.Prefixes += prefixBytes
}

func (z Size) prefixLimit() int { return SparePrefixBytes + MaxPrefixBytes*z.Fields }

// Exceeds reports whether the size is past a limit.
func (z Size) Exceeds() bool { return z.JSON > MaxDocBytes || z.Prefixes > z.prefixLimit() }

// Check returns an [ErrTooLarge] that names the limit, if the size is past one.
func (z Size) Check() error {
	switch {
	case !z.Exceeds():
		return nil
	case z.JSON > MaxDocBytes:
		return fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, z.JSON, MaxDocBytes)
	}
	return fmt.Errorf("%w: the names above its %d fields come to %d bytes, and the limit for so many is %d",
		ErrTooLarge, z.Fields, z.Prefixes, z.prefixLimit())
}

// ShrinksFrom reports whether the size is smaller than an earlier one, and in no way larger.
func (z Size) ShrinksFrom(before Size) bool {
	return z.JSON < before.JSON && z.Prefixes <= before.Prefixes
}

// Size measures what the document shows. Long values must be loaded.
func (s *State) Size() Size {
	z := measure(s.leaves, nil)
	z.Counters, z.Leftovers = s.marks()
	return z
}

// Oversized reports whether the entries that a fold has made show a document that is past a limit.
// LongBytes is at least the size of all long values that were left on disk, and valueBytes gives that of one.
func (f *Folder) Oversized(entries []Entry, at *Folding, longBytes int, valueBytes func(valuePointer uint32) int) bool {
	// Nearly all documents are far too small for it to be worth resolving them.
	const escaped, longestSum = len(`\u0000`), 40
	most, deepest := longBytes, 0
	for i := range entries {
		e := &entries[i]
		most += escaped*len(e.Path) + len(e.Value) + longestSum
		deepest = max(deepest, len(e.Path))
	}
	if most < MaxDocBytes && deepest <= MaxPrefixBytes {
		return false
	}
	return measure(f.after.Resolve(entries, at.after()).leaves, valueBytes).Exceeds()
}

// measure gives the exact length that [render] would, without the memory. ValueBytes may be nil.
func measure(leaves []leaf, valueBytes func(valuePointer uint32) int) Size {
	z := Size{JSON: len("{}")}
	opened := true // the next member is its object's first, unless that object is empty
	var last Path
	for i := range leaves {
		l := &leaves[i]
		if l.beaten {
			continue
		}
		prefix := strings.LastIndexByte(string(l.path), 0)
		z.addField(prefix)
		if !opened || prefix != len(last) {
			z.JSON += len(",")
		}
		z.JSON += quotedBytes(l.path[prefix+1:]) + len(":") + len(l.text)
		if l.text == "" && valueBytes != nil {
			z.JSON += valueBytes(l.valuePointer)
		}
		opened, last = l.form == formObject, l.path
	}
	return z
}

// quotedBytes is the length that [appendQuoted] gives to a name, as it is spelt in a path.
func quotedBytes(name Path) int {
	n := len(`""`) + len(name)
	for i := 0; i < len(name); i++ {
		switch c := name[i]; {
		case c == '"' || c == '\\':
			n++
		case c == 1: // with the next byte, it stands for one
			n, i = n+len(`\u0000`)-2, i+1
		case c < ' ':
			n += len(`\u0000`) - 1
		}
	}
	return n
}

// BulkyBytes is the [Footprint] past which a document is [Bulky].
const BulkyBytes = 4 << 20

// BulkyEntries is how many entries make it so, whatever their text.
const BulkyEntries = BulkyBytes / int(unsafe.Sizeof(Entry{}))

// Footprint is about the memory that entries take, with their text.
func Footprint(entries []Entry) int {
	bytes := int(unsafe.Sizeof(Entry{})) * len(entries)
	for i := range entries {
		bytes += len(entries[i].Path) + len(entries[i].Value)
	}
	return bytes
}

// Bulky reports whether a document is so large that the buffers which held it must not be kept
// as spares. Each of them would stay that large for ever, or keep the document's text alive.
func Bulky(entries []Entry) bool { return Footprint(entries) > BulkyBytes }

// WasBulky reports whether s has ever been the state of a [Bulky] document.
func (s *State) WasBulky() bool { return s.wasBulky }
