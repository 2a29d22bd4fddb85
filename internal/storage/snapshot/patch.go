package snapshot

import (
	"math"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Three hours of writes touch nearly every block, but only a little of each. Writing
// all of those blocks again was most of what a rebuild cost. So a builder stores a new
// part as a patch: a list of stretches to copy from an old part, its base, with the new
// bytes between them. The technique is that of Git's packed deltas.
//
// A patch is only a way of storing a part, like compression, and no hash depends on it.
// A base is never a patch itself, so a read takes two steps at most. Folds make no
// patches, and write a part whole when they next change it.
const patchForm = 0xff // the first byte of a stored patch; no [column.Method] has it

func isPatch(stored []byte) bool { return column.MethodOf(stored) == patchForm }

// patchable is a part that may be stored as a patch.
type patchable struct {
	part
	// base is zero unless it is. The patch names its base too, so this serves only to keep that on disk.
	base place
}

func (p *patchable) isPatch() bool { return p.base.pack != 0 }

// source is an old part that has been read, and so could be a base.
type source struct {
	patchable
	text string
}

// An item is what a patch copies whole or not at all. These give the size of a text's first.
func recordBytes(text string) int {
	r := bodyReader{body: text}
	r.record()
	return r.at
}

func docCellBytes(text string) int {
	_, rest := splitDoc(text)
	return len(text) - len(rest)
}

func hashBytes(string) int { return valueHashBytes }

// minCopyBytes keeps items that are all alike, such as no cells, from being matched far ahead.
const minCopyBytes = 8

// nearItems is how many old items a new one is usually compared with. To search them all for each that
// has changed would be most of the work.
const nearItems = 6

// reachAfter is how far to search after some misses in a row. Now and then it is to the end, in case many items have gone.
func reachAfter(misses int) int {
	if misses >= 4 && misses&(misses-1) == 0 {
		return math.MaxInt
	}
	return nearItems
}

// findItem returns where an item is among the first few of old[from:], or else len(old).
func findItem(old string, from int, item string, few int, itemBytes func(string) int) int {
	for ; few > 0 && from < len(old); few-- {
		if strings.HasPrefix(old[from:], item) {
			return from
		}
		from += itemBytes(old[from:])
	}
	return len(old)
}

// appendPatch adds the patch that makes text out of base. It reports false if that is over half of the text.
func appendPatch(b []byte, base *source, text string, itemBytes func(string) int) (_ []byte, ok bool) {
	limit := len(b) + len(text)/2
	b = base.place.append(wire.AppendUvarint(append(b, patchForm), uint64(base.rawBytes)))
	old := base.text
	// text[:done] is in b, and text[done:at] is new. No more will be copied from old[:from].
	done, at, from := 0, 0, 0
	passed, missed := 0, 0 // items since the last copy, and those of them that were looked for
	for at < len(text) && len(b)+at-done <= limit {
		size := itemBytes(text[at:])
		found := len(old)
		if size >= minCopyBytes {
			found = findItem(old, from, text[at:at+size], reachAfter(missed), itemBytes)
			missed++
		}
		if found == len(old) {
			if passed++; passed > nearItems/2 && from < len(old) { // most of them have replaced an old one
				from += itemBytes(old[from:])
			}
			at += size
			continue
		}
		for at+size < len(text) {
			next := text[at+size:]
			next = next[:itemBytes(next)]
			if !strings.HasPrefix(old[found+size:], next) {
				break
			}
			size += len(next)
		}
		b = wire.AppendString(b, text[done:at])
		b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(found)), uint64(size))
		at += size
		done, from = at, found+size
		passed, missed = 0, 0
	}
	if len(b)+len(text)-done > limit {
		return b, false
	}
	return wire.AppendString(b, text[done:]), true
}

// unpatch is [reader.raw] for a part whose stored form is a patch.
func (r *reader) unpatch(p *part, stored []byte, room *[]byte) (string, error) {
	r.patch = append(r.patch[:0], stored[1:]...) // reading the base may overwrite it
	in := wire.NewReader(column.StringOf(r.patch))
	base := part{uint32(readSize(in)), readPlace(in)}
	stored, err := r.stored(&base)
	if err != nil {
		return "", err
	}
	old, err := r.decompress(&base, stored, &r.baseRoom)
	if err != nil {
		return "", err
	}
	if room == nil {
		room = new([]byte)
	}
	text := append(slices.Grow((*room)[:0], int(p.rawBytes)), in.Text()...)
	for in.Len() > 0 && len(text) <= int(p.rawBytes) {
		from, size := readSize(in), readSize(in)
		text = append(text, old[min(from, len(old)):min(from+size, len(old))]...)
		text = append(text, in.Text()...)
	}
	*room = text
	if in.Done() != nil || len(text) != int(p.rawBytes) {
		return "", r.damage(p, "is a malformed patch")
	}
	return column.StringOf(text), nil
}

// storeOver stores a part, as a patch of an old one if the rewriter makes those and that is worthwhile.
func (w *rewriter) storeOver(base source, to *packWriter, raw []byte, how column.Method, itemBytes func(string) int) (p patchable, err error) {
	ok := w.patching && base.text != "" && !base.isPatch()
	if ok {
		w.newPatch, ok = appendPatch(w.newPatch[:0], &base, column.StringOf(raw), itemBytes)
	}
	if !ok {
		p.part, err = w.store(to, raw, how)
		return p, err
	}
	return patchable{part{uint32(len(raw)), to.addStored(w.newPatch)}, base.place}, w.pace.spend(len(raw))
}
