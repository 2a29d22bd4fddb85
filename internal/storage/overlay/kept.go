package overlay

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Beside its blocks, a table may keep runs as they came: see package [inplace]. Those name their
// keys by their places in one epoch's snapshot, so the table holds that snapshot on the disk.
//
// A merge copies a kept run to its new table unread. It spells the run out into blocks only
// when it must: if the epoch has been left, if a sift has withdrawn some of its values, or if
// kept runs have become too many. Mostly the next epoch covers them first. See journal 195.

// Epochs has the snapshots by whose places runs name their keys.
type Epochs interface {
	// Hold keeps an epoch's snapshot on the disk, if it is there. It does no I/O.
	Hold(epoch.ID) (release func())
	// Keys fails with vfs.ErrDamaged if the snapshot is not there.
	Keys(epoch.ID) (Keys, error)
}

// Keys are one snapshot's, for one goroutine. After an error they find nothing.
type Keys interface {
	// Find returns how many keys come before one, whether or not it is among them.
	Find(key string) (place int, found bool)
	// At returns bytes that last until the next call.
	At(place int) (key []byte, found bool)
	Writers() []clock.WriterID
	Err() error
	Close()
}

// SetEpoch names the adopted epoch. Call it after Open, and before each Advance.
func (o *Overlay) SetEpoch(id epoch.ID) { o.catalog.epoch.Store(&id) }

func (c *catalog) isOn(id epoch.ID) bool {
	adopted := c.epoch.Load()
	return adopted != nil && *adopted == id
}

const (
	// maxKeptRuns bounds what a key that every writer edits costs to read.
	maxKeptRuns = 4096
	// keptMemtables is how many times [Options.MemtableBytes] of memory kept runs may take. A key of a run takes 3 bytes.
	keptMemtables = 3
	// pageBytes is how much of a kept run one checksum in memory covers.
	pageBytes = 512
)

// keptRef is what a table's index says of a kept run.
type keptRef struct {
	held     clock.Seq // its rows up to this were held already, and are left out
	bytes    int
	checksum uint32
	size     inplace.Size
}

// keptRun is a run in an open table.
type keptRun struct {
	keptRef
	*inplace.Run
	table  *table
	offset int64
	pages  []uint32 // checksums
}

func (k keptRef) append(b []byte) []byte {
	for _, v := range [...]uint64{uint64(k.held), uint64(k.bytes), uint64(k.checksum), uint64(k.size.Rows), uint64(k.size.Bytes)} {
		b = wire.AppendUvarint(b, v)
	}
	return b
}

func readKeptRef(r *wire.Reader) keptRef {
	size := func() int { return int(min(r.Uvarint(), 1<<31-1)) }
	return keptRef{clock.Seq(r.Uvarint()), size(), uint32(r.Uvarint()), inplace.Size{Rows: size(), Bytes: size()}}
}

// within returns the run's changes that a window keeps. There may be none.
func (k *keptRun) within(w *window) interval {
	if w.held != nil {
		return interval{max(k.held, w.held.seq(k.Writer)), k.To}
	}
	if w.wanted == nil {
		return interval{max(k.held, w.cut[k.Writer]), k.To}
	}
	wanted := w.wanted[k.Writer]
	return interval{max(k.held, wanted.from), min(k.To, wanted.to)}
}

// readWhole overwrites buf.
func (k *keptRun) readWhole(buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], k.bytes)[:k.bytes]
	if err := k.table.readAt(buf, k.offset); err != nil {
		return buf, err
	}
	if vfs.Checksum(buf) != k.checksum {
		return buf, k.table.damage("run", k.offset)
	}
	return buf, nil
}

// openRuns reads the kept runs, and indexes their places.
func (t *table) openRuns() (err error) {
	var buf []byte
	var next indexer
	offset := t.blockBytes
	for _, ref := range t.kept {
		k := &keptRun{keptRef: ref, table: t, offset: offset}
		if buf, err = k.readWhole(buf); err != nil {
			return err
		}
		if k.Run, err = inplace.Open(buf); err != nil {
			return t.damage("run", offset)
		}
		for page := range slices.Chunk(buf, pageBytes) {
			k.pages = append(k.pages, vfs.Checksum(page))
		}
		t.runs, offset = append(t.runs, k), offset+int64(ref.bytes)
		t.keptMemBytes += k.MemBytes() + 4*len(k.pages)
		if next.add(k, buf); next.isFull() || len(t.runs) == len(t.kept) {
			x := next.finish()
			t.places, t.keptMemBytes = append(t.places, x), t.keptMemBytes+x.memBytes()+t.spellShared(x)
		}
	}
	return nil
}

// pageReader is an [inplace.Source] for a kept run.
type pageReader struct {
	run   *keptRun
	start int
	pages []byte
}

// mostAhead is how much a scan reads of each run at a time.
const mostAhead = 8 * pageBytes

func (p *pageReader) Bytes(from, to int) ([]byte, error) {
	end := p.start + len(p.pages)
	if p.start <= from && to <= end {
		return p.pages[from-p.start:], nil
	}
	if p.start <= from && from <= end {
		to = max(to, from+min(2*len(p.pages), mostAhead))
	}
	k, first := p.run, from/pageBytes
	p.start, p.pages = first*pageBytes, p.pages[:0]
	length := min((to+pageBytes-1)/pageBytes*pageBytes, k.bytes) - p.start
	pages := slices.Grow(p.pages, length)[:length]
	if err := k.table.readAt(pages, k.offset+int64(p.start)); err != nil {
		return nil, err
	}
	for page := range slices.Chunk(pages, pageBytes) {
		if vfs.Checksum(page) != k.pages[first] {
			return nil, k.table.damage("run", k.offset+int64(first*pageBytes))
		}
		first++
	}
	p.pages = pages
	return pages[from-p.start:], nil
}

// keepsTooMuch reports whether some kept runs must be spelt out, for the sake of memory or of reads.
func (v *version) keepsTooMuch(opts Options) bool {
	runs, bytes := 0, 0
	for _, l := range v.layers {
		if !l.frozen() {
			runs, bytes = runs+len(l.table.runs), bytes+l.table.keptMemBytes
		}
	}
	return runs > maxKeptRuns || bytes > opts.KeptBytes
}

// firstToSpellOut returns the first layer whose runs may not stay as they are, or -1.
func (o *Overlay) firstToSpellOut(v *version) int {
	tooMuch := v.keepsTooMuch(o.opts)
	return slices.IndexFunc(v.layers, func(l layer) bool {
		return !l.frozen() && len(l.table.runs) > 0 && (tooMuch || !o.catalog.isOn(l.table.epoch))
	})
}

// carried is runs of one epoch, on their way into a new table.
type carried struct {
	epoch epoch.ID
	runs  []carriedRun
}

type carriedRun struct {
	keptRef
	last clock.Dot
	read func(buf []byte) ([]byte, error)
}

// carry takes from the excerpts the runs that a merge can copy.
func (o *Overlay) carry(v *version, excerpts []excerpt, sifts crdt.Sifts) (c carried) {
	adopted := o.catalog.epoch.Load()
	if adopted == nil || v.keepsTooMuch(o.opts) {
		return c
	}
	c.epoch = *adopted
	stays := func(k *keptRun) bool { return v.cut[k.Writer] <= k.held && len(sifts[k.Writer]) == 0 }
	for i, s := range excerpts {
		if s.table == nil || s.table.epoch != c.epoch {
			continue
		}
		excerpts[i].skips = stays
		for _, k := range s.table.runs {
			if stays(k) {
				c.runs = append(c.runs, carriedRun{k.keptRef, clock.Dot{Writer: k.Writer, Seq: k.To}, k.readWhole})
			}
		}
	}
	return c
}

func everyRun(*keptRun) bool { return true }
