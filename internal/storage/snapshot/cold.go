package snapshot

import (
	"crypto/sha256"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// A block's long values are hashed document by document, and those value hashes
// make up a part of their own. No hash says which values are compressed together.
// So a new or deleted document changes its block's value hashes, and its
// neighbours' values can stay where they are, unread.
const valueHashBytes = sha256.Size

// draft is a sequence of bytes that may never have to be put together.
type draft struct {
	extents []extent // one with no part is a stretch of fresh
	fresh   []byte
	size    int
}

func (d *draft) reset() { *d = draft{extents: d.extents[:0], fresh: emptied(d.fresh)} }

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

// putValues gives a document's long values, old and new, a new place and value hash.
func (w *rewriter) putValues(d *document, size uint32) error {
	start := len(w.values.fresh)
	w.values.fresh = slices.Grow(w.values.fresh, int(size))
	for i := range d.entries {
		switch e := &d.entries[i]; {
		case e.ValuePointer != 0:
			value, err := w.value(d.longValue(e.ValuePointer))
			if err != nil {
				return err
			}
			w.values.fresh = append(w.values.fresh, value...)
		case w.layout.isLong(e):
			w.values.fresh = append(w.values.fresh, e.Value...)
		}
	}
	w.values.added(start)
	w.shed()
	valueHash := sha256.Sum256(w.values.fresh[start:])
	w.valueHashes.fresh = append(w.valueHashes.fresh, valueHash[:]...)
	w.valueHashes.added(len(w.valueHashes.fresh) - valueHashBytes)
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

// storeValueHashes gives a block the value hashes that have been drafted.
func (w *rewriter) storeValueHashes(b *block) (err error) {
	if old := w.lastRead; old != nil && len(w.valueHashes.extents) == 1 && w.valueHashes.extents[0] == old.valueHashes.whole() {
		b.valueHashes, b.valuesHash = old.valueHashes, old.valuesHash
		return nil
	}
	if err := w.assemble(&w.valueHashes, w.valueHashes.extents); err != nil {
		return err
	}
	b.valuesHash = sha256.Sum256(w.scratch)
	if len(w.scratch) > 0 {
		w.hashCopies.reset()
		at := 0
		for _, x := range w.valueHashes.extents {
			if old := w.lastRead; old != nil && !x.isFresh() && old.valueHashes.part == x.part {
				w.hashCopies.add(&old.valueHashes, copied{at, int(x.from), int(x.size)})
			}
			at += int(x.size)
		}
		b.valueHashes, err = w.storeOver(&w.hashCopies, &w.job.valueHashes, w.scratch, column.Plain)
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
			p, err := w.storeCold(rest[:n], size)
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

// minFastBytes is the least prose in which [column.Fast] finds enough repeats to be worth its time.
const minFastBytes = 2 << 10

// storeCold writes some of the drafted values, of that size in all, as one part.
func (w *rewriter) storeCold(extents []extent, size uint32) (part, error) {
	spliced, err := w.splice(extents)
	if err != nil {
		return part{}, err
	}
	if spliced && len(w.scratch) <= int(size)/2 {
		return part{size, w.job.cold.addStored(w.scratch)}, w.job.spill()
	}
	if x := extents[0]; len(extents) == 1 && x.isFresh() {
		how := w.coldMethod
		if how == column.Fast && size < minFastBytes {
			how = column.Plain
		}
		return w.store(&w.job.cold, w.values.fresh[x.from:][:x.size], how)
	}
	if err := w.assemble(&w.values, extents); err != nil {
		return part{}, err
	}
	return w.store(&w.job.cold, w.scratch, w.coldMethod)
}

// splice puts values together in w.scratch, in stored form, without compressing the
// old ones again. It reports false unless there are old ones, and all allow that.
func (w *rewriter) splice(extents []extent) (bool, error) {
	phrases := w.dictionaries.current
	if phrases == nil || !slices.ContainsFunc(extents, func(x extent) bool { return !x.isFresh() }) {
		return false, nil
	}
	w.scratch = append(w.scratch[:0], byte(column.Sliceable))
	for _, x := range extents {
		if x.isFresh() {
			w.scratch = phrases.AppendCodes(w.scratch, column.StringOf(w.values.fresh[x.from:][:x.size]))
			continue
		}
		stored, err := w.stored(&x.part)
		if err != nil {
			return false, err
		}
		var ok bool
		w.scratch, ok = phrases.AppendSlice(w.scratch, stored, w.dictionaries.of(x.pack), int(x.from), int(x.from+x.size))
		if !ok {
			return false, nil
		}
	}
	return true, nil
}

// valueHashesOf hashes the long values that a hot part's records call for. The next
// function gives the block's cold extents in turn, and then the empty string.
// The result is false unless the records take up exactly those.
func valueHashesOf(hot string, next func() string) (valueHashes []byte, ok bool) {
	var rec record
	var cold string
	r := wire.NewReader(hot)
	for r.Len() > 0 {
		if rec.read(r); rec.long.size == 0 {
			continue
		}
		if cold == "" {
			cold = next()
		}
		if int(rec.long.size) > len(cold) {
			return nil, false
		}
		valueHash := sha256.Sum256(column.BytesOf(cold[:rec.long.size]))
		valueHashes, cold = append(valueHashes, valueHash[:]...), cold[rec.long.size:]
	}
	return valueHashes, r.Err() == nil && cold == "" && next() == ""
}
