package snapshot

import (
	"slices"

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

// copies says which stretches of a part that is being written came from an old one.
type copies struct {
	base patchable
	list []copied
}

type copied struct{ at, from, size int }

func (c *copies) reset() { c.list = c.list[:0] }

// add notes a stretch. A patch has one base, so it forgets those of any other.
func (c *copies) add(base *patchable, next copied) {
	n := len(c.list) - 1
	if n < 0 || c.base.place != base.place {
		c.base, c.list = *base, append(c.list[:0], next)
	} else if last := &c.list[n]; last.at+last.size == next.at && last.from+last.size == next.from {
		last.size += next.size
	} else {
		c.list = append(c.list, next)
	}
}

// minCopyBytes is the least that is worth naming.
const minCopyBytes = 8

// appendPatch adds the patch that makes the text. It reports false if that is over half of it, or there can be none.
func (c *copies) appendPatch(b, text []byte) (_ []byte, ok bool) {
	fresh := len(text)
	for _, x := range c.list {
		fresh -= x.size
	}
	if len(c.list) == 0 || c.base.isPatch() || fresh > len(text)/2 {
		return b, false
	}
	limit, done := len(b)+len(text)/2, 0
	b = c.base.place.append(wire.AppendUvarint(append(b, patchForm), uint64(c.base.rawBytes)))
	for _, x := range c.list {
		if x.size >= minCopyBytes {
			b = wire.AppendString(b, text[done:x.at])
			b, done = wire.AppendUvarint(wire.AppendUvarint(b, uint64(x.from)), uint64(x.size)), x.at+x.size
		}
	}
	b = wire.AppendString(b, text[done:])
	return b, len(b) <= limit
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
func (w *rewriter) storeOver(old *copies, to *packWriter, raw []byte, how column.Method) (p patchable, err error) {
	ok := w.patching
	if ok {
		w.newPatch, ok = old.appendPatch(w.newPatch[:0], raw)
	}
	if !ok {
		p.part, err = w.store(to, raw, how)
		return p, err
	}
	return patchable{part{uint32(len(raw)), to.addStored(w.newPatch)}, old.base.place}, w.pace.spend(len(raw))
}
