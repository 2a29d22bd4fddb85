package snapshot

import (
	"crypto/sha256"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A block's long values are hashed document by document, and the hashes, called
// seals, make up a part of their own. No hash says which values are compressed
// together. So a new or deleted document changes its block's seals, and its
// neighbours' values can stay where they are, unread.
const sealBytes = sha256.Size

// draft is a sequence of bytes that may never have to be put together.
type draft struct {
	extents []extent // one with no part is a stretch of fresh
	fresh   []byte
	size    int
}

func (d *draft) reset() { *d = draft{extents: d.extents[:0], fresh: d.fresh[:0]} }

// keep adds a stretch of an old part.
func (d *draft) keep(x *extent) {
	d.size += int(x.size)
	if n := len(d.extents) - 1; n >= 0 && d.extents[n].from+d.extents[n].size == x.from && d.extents[n].part == x.part {
		d.extents[n].size += x.size
	} else {
		d.extents = append(d.extents, *x)
	}
}

// added notes that fresh has grown from the length start.
func (d *draft) added(start int) {
	d.size += len(d.fresh) - start
	d.extents = append(d.extents, extent{from: uint32(start), size: uint32(len(d.fresh) - start)})
}

// putValues gives a document's long values, old and new, a new place and seal.
func (w *rewriter) putValues(d *document) error {
	start := len(w.values.fresh)
	for i := range d.entries {
		switch e := &d.entries[i]; {
		case e.Far != 0:
			value, err := w.value(d.farValue(e.Far))
			if err != nil {
				return err
			}
			w.values.fresh = append(w.values.fresh, value...)
		case w.layout.isFar(e):
			w.values.fresh = append(w.values.fresh, e.Value...)
		}
	}
	w.values.added(start)
	seal := sha256.Sum256(w.values.fresh[start:])
	w.seals.fresh = append(w.seals.fresh, seal[:]...)
	w.seals.added(len(w.seals.fresh) - sealBytes)
	return nil
}

// assemble copies some of a draft's extents into w.scratch.
func (w *rewriter) assemble(d *draft, extents []extent) error {
	w.scratch = w.scratch[:0]
	for _, x := range extents {
		if x.isFresh() {
			w.scratch = append(w.scratch, d.fresh[x.from:x.from+x.size]...)
			continue
		}
		text, err := w.value(x)
		if err != nil {
			return err
		}
		w.scratch = append(w.scratch, text...)
	}
	return nil
}

// storeSeals gives a block the seals that have been drafted.
func (w *rewriter) storeSeals(b *block) (err error) {
	if old := w.lastRead; old != nil && len(w.seals.extents) == 1 && w.seals.extents[0] == old.seals.whole() {
		b.seals, b.sealsHash = old.seals, old.sealsHash
		return nil
	}
	if err := w.assemble(&w.seals, w.seals.extents); err != nil {
		return err
	}
	if b.sealsHash = sha256.Sum256(w.scratch); len(w.scratch) > 0 {
		b.seals, err = w.store(&w.job.seals, w.scratch, plain)
	}
	return err
}

// storeValues gives a block the long values that have been drafted. New ones
// have to be written. While w.tidyBytes lasts, so are the remains of parts that
// were cut and any small parts beside them, which keeps parts near their best
// size and takes deleted values out of them.
func (w *rewriter) storeValues(b *block) error {
	ideal := uint32(w.layout.ColdBytes)
	moves := func(x *extent) bool { return x.isFresh() || w.tidyBytes > 0 && (!x.isWhole() || x.size < ideal/2) }
	out := w.values.extents[:0] // filled no faster than it is read
	for rest := w.values.extents; len(rest) > 0; {
		n, size := 1, rest[0].size
		for moves(&rest[0]) && n < len(rest) && moves(&rest[n]) && size+rest[n].size <= 2*ideal {
			if size >= ideal && rest[n].isFresh() {
				break
			}
			n, size = n+1, size+rest[n].size
		}
		x := rest[0]
		if n > 1 || moves(&x) && !x.isWhole() {
			if err := w.assemble(&w.values, rest[:n]); err != nil {
				return err
			}
			p, err := w.store(&w.job.cold, w.scratch, w.coldMethod)
			if err != nil {
				return err
			}
			x, w.tidyBytes = p.whole(), w.tidyBytes-int(size)
		}
		out, rest = append(out, x), rest[n:]
	}
	if w.lastRead != nil && slices.Equal(out, w.lastRead.cold) {
		b.cold = w.lastRead.cold
	} else {
		b.cold = slices.Clone(out)
	}
	return nil
}

// sealsOf hashes the long values that a hot part's records call for. The next
// function gives the block's cold extents in turn, and then the empty string.
// The result is false unless the records take up exactly those.
func sealsOf(hot string, next func() string) (seals []byte, ok bool) {
	var rec record
	var cold string
	r := wire.NewReader(hot)
	for r.Len() > 0 {
		if rec.read(r); rec.far.size == 0 {
			continue
		}
		if cold == "" {
			cold = next()
		}
		if int(rec.far.size) > len(cold) {
			return nil, false
		}
		seal := sha256.Sum256(bytesOf(cold[:rec.far.size]))
		seals, cold = append(seals, seal[:]...), cold[rec.far.size:]
	}
	return seals, r.Err() == nil && cold == "" && next() == ""
}
