package snapshot

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// folder is a fold under way, or a shard of one.
type folder struct {
	rewriter
	tally
	parent, child *Manifest
	writers       *writerList
	at            crdt.Folding
	lapses        Lapses
	sealing       []crdt.CutsBlock // those that it has yet to write
	misread       func() error     // see [Snapshot.Misreads]
	gap           bool             // a key has vanished since the last document written
	old, new      document
	sample        []byte // see learnAsItGoes
	// Scratch space: allocating these for each document would keep the collector busy.
	merger         crdt.Folder
	edits          []cellEdit
	fresh, amended []byte
}

// mergeCostBytes is what merging one entry costs, in the pacer's terms.
const mergeCostBytes = 128

// advance carries over the old documents before limit, which have no changes.
// Unsettled ones are folded all the same: the new cut and eras may let go of an
// ended incarnation that nobody will ever write to again.
func (f *folder) advance(limit string) error {
	for looksAtAll := f.at.Converts(); ; {
		if !f.gap && !looksAtAll {
			f.copySettled(limit)
		}
		if !f.peek() || !before(f.rec.key, limit) {
			return f.err
		}
		if f.rec.unsettled || looksAtAll && f.decode(&f.old) && f.at.Rewrites(f.old.entries) {
			if err := f.merge(crdt.Doc{Key: f.rec.key}); err != nil {
				return err
			}
		} else if !f.gap {
			f.copySettled(f.rec.key + "\x00")
		} else if f.decode(&f.old) {
			f.dropRecord()
			f.write(&f.old, false) // only to stamp it as following a gap
		}
	}
}

// merge folds a change into the next old document, or into none.
func (f *folder) merge(change crdt.Doc) error {
	key, old := change.Key, &f.old
	old.reset(key)
	existed := f.peek() && f.rec.key == key && f.decode(old)
	if f.err != nil {
		return f.err
	}

	work := mergeCostBytes * (len(old.entries) + len(change.Entries))
	entries, count := old.entries, len(old.entries)
	if count > crdt.BulkyEntries { // to decode it again is better than to hold it beside its successor and their state
		old.entries, old.ages = nil, nil
	}
	load := func(pointer uint32) (string, error) { return f.value(old.longValue(pointer)) }
	f.at.Key = key
	folded, err := f.merger.Fold(entries, change, &f.at, load)
	if err == nil {
		err = f.keepLapsed(key, load)
	}
	if err != nil {
		return err
	}
	f.digest = f.digest.Add(folded.Digest)
	f.noteSize(key, folded.Entries)
	for i := range folded.Entries { // a document that expires is unsettled, so every fold comes here for it
		f.expiring = f.expiring || folded.Entries[i].Deadline() != 0
	}
	bulky := crdt.Bulky(folded.Entries)
	if bulky {
		f.merger = crdt.Folder{} // writing the document needs as much memory again
	}
	if count > crdt.BulkyEntries {
		if old.entries, old.ages = make([]crdt.Entry, 0, count), make([]age, 0, count); !f.decode(old) {
			return f.err
		}
	}
	f.replace(existed, folded.Entries, folded.Unsettled)
	if bulky {
		f.old, f.new = document{}, document{}
	}
	return f.errOr(f.pace.spend(work))
}

func (f *folder) keepLapsed(key string, load func(pointer uint32) (string, error)) error {
	lapsed, err := f.at.Lapses.Take(load)
	for i := 0; i < len(lapsed) && err == nil; i++ {
		if !f.at.NewFormat.Before(epoch.Format11) { // or else a depot that cannot read it may be a holder
			lapsed[i].Taken = f.at.Time
		}
		err = f.lapses.Keep(key, lapsed[i])
	}
	for _, doc := range f.at.Lapses.TakeReleased() {
		if err == nil && f.lapses != nil && f.lapses.Wants(doc.Created.Writer) {
			err = f.lapses.KeepReleased(key, doc)
		}
	}
	for beaten := f.at.Lapses.TakeBeaten(); len(beaten) > 0 && err == nil; beaten = beaten[1:] {
		c := &beaten[0]
		if f.noteDropped(c.Writer, crdt.TallyOf(key, c)); f.lapses != nil && f.lapses.Wants(c.Writer) {
			err = f.lapses.KeepBeaten(key, *c)
		}
	}
	return err
}

// noteSize keeps the manifest's list true for f.old, which is to have these entries.
func (f *folder) noteSize(key string, entries []crdt.Entry) {
	valueBytes := func(pointer uint32) int { return int(f.old.longValue(pointer).size) }
	oversized := f.merger.Oversized(entries, &f.at, int(f.old.long.size), valueBytes)
	switch i, listed := slices.BinarySearch(f.oversized, key); {
	case oversized && !listed:
		f.oversized = slices.Insert(f.oversized, i, strings.Clone(key))
	case listed && !oversized:
		f.oversized = slices.Delete(f.oversized, i, i+1)
	}
}

// replace writes the entries in place of f.old, which is the current old document if it existed.
func (f *folder) replace(existed bool, entries []crdt.Entry, unsettled bool) {
	if !existed && len(entries) == 0 {
		return
	}
	if existed && !f.gap && unsettled == f.old.unsettled && f.amend(entries) {
		if len(f.edits) > 0 {
			f.newCellStamp = f.child.Number
		}
		if old := f.currentCells(); f.blanking && hidesMore(old, column.StringOf(f.fresh)) {
			f.mayHide = true
			f.counts.addCells(old, -1)
			f.counts.addCells(column.StringOf(f.amended), 1)
		}
		f.keepRecord(column.StringOf(f.amended))
		return
	}
	f.stopBorrowing()
	if existed && f.peek() {
		f.dropRecord()
	}
	if len(entries) == 0 {
		f.gap = true
		return
	}
	f.new.succeed(&f.old, entries, unsettled, f.child.Number)
	if len(f.old.entries) > crdt.BulkyEntries { // writing the new one needs the room
		f.old = document{}
	}
	if f.parent.Number == 0 || !f.child.forgets() {
		f.learnAsItGoes(&f.new)
	} else {
		f.countCreated(&f.new)
	}
	f.write(&f.new, !existed)
}

// dropRecord moves beyond the old record that peek found, which is not to be copied.
func (f *folder) dropRecord() {
	if cells := f.currentCells(); f.err == nil {
		f.counts.addRecord(f.rec.body, -1)
		f.counts.addCells(cells, -1)
		f.pass()
	}
}

// write gives a document a new record.
func (f *folder) write(d *document, created bool) {
	d.stamp = f.child.Number
	if created || f.gap {
		d.placed, f.gap = f.child.Number, false
	}
	for i := range d.entries {
		f.writers.position(d.entries[i].Writer) // deltas name writers by position
	}
	f.put(d)
}
