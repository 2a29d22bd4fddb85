package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Import makes a swarm's first epoch out of documents in key order.
func (s *Shelf) Import(ctx context.Context, genesis epoch.Hash, docs iter.Seq2[crdt.Doc, error], plan epoch.Plan) (*Snapshot, error) {
	none := &Manifest{Format: cmp.Or(plan.Format, NewestFormat), Genesis: genesis, Layout: s.opts.Layout}
	nothing := &Snapshot{shelf: s, manifest: none, primer: newPrimer(none)}
	snap, err := s.fold(ctx, nothing, docs, plan, crdt.Verdicts{}, nil, nil)
	if err != nil {
		return nil, fmt.Errorf("import the first epoch: %w", err)
	}
	return snap, nil
}

// Fold makes parent's successor. The changes must be in key order, and exactly
// those between parent's cut and the new one. The result depends on nothing but
// the arguments, and is durable on return. Txns is the same changes from
// [crdt.TxnPrefix] on, which are read first, or nil if there are none. If a batch with a
// condition is among them, the changes are read twice.
func (s *Shelf) Fold(ctx context.Context, parent *Snapshot, changes, txns iter.Seq2[crdt.Doc, error], plan epoch.Plan) (*Snapshot, error) {
	return s.FoldKeeping(ctx, parent, changes, txns, plan, nil)
}

// Lapses is given the values that a fold's deadlines take, in key order. It has no effect on the snapshot.
type Lapses interface {
	// Wants is [crdt.Lapses.Wanted].
	Wants(clock.WriterID) bool
	Keep(key string, l crdt.Lapsed) error
}

// FoldKeeping is [Shelf.Fold] for a caller that keeps what lapses, unless lapses is nil.
func (s *Shelf) FoldKeeping(ctx context.Context, parent *Snapshot, changes, txns iter.Seq2[crdt.Doc, error], plan epoch.Plan, lapses Lapses) (*Snapshot, error) {
	defer parent.Retain().Close()
	replay, closed, err := parent.replayUntil(plan.Time+plan.Doubt, txns, func(iter.Seq[string]) iter.Seq2[crdt.Doc, error] { return changes }, plan.Cut)
	var snap *Snapshot
	if err == nil {
		verdicts := replay.Verdicts()
		replay.Close()
		snap, err = s.fold(ctx, parent, changes, plan, verdicts, closed, lapses)
	}
	if err != nil {
		return nil, fmt.Errorf("fold the successor of epoch %s: %w", parent.id, err)
	}
	return snap, nil
}

func (s *Shelf) fold(ctx context.Context, parent *Snapshot, changes iter.Seq2[crdt.Doc, error], plan epoch.Plan, verdicts crdt.Verdicts, closed crdt.Closes, lapses Lapses) (*Snapshot, error) {
	if plan.Format != 0 && !Knows(plan.Format) {
		return nil, fmt.Errorf("snapshot format: %w %d", vfs.ErrVersion, plan.Format)
	}
	job := s.startJob()
	defer job.end()
	r := parent.bulkReader(ctx)
	f := folder{parent: parent.manifest, child: successor(parent, plan), writers: newWriterList(parent.manifest.Writers)}
	for w, upto := range closed {
		f.child.Eras[w] = max(f.child.Eras[w], upto)
	}
	f.at = crdt.Folding{
		Parent: f.parent.Cut, Cut: f.child.Cut, Closes: f.child.Eras, Verdicts: verdicts,
		Time: f.child.Time, Doubt: f.child.Doubt, ParentTime: f.parent.Time, ParentFormat: f.parent.Format, NewFormat: f.child.Format,
	}
	if f.lapses = lapses; lapses != nil {
		f.at.Lapses.Wanted = lapses.Wants
	}
	f.rewriter = rewriter{
		scanner: scanner{reader: r, manifest: f.parent, blocks: parent.blocks, sharing: true},
		layout:  f.child.Layout, list: newPathList(f.parent.Paths, true), job: job, coldMethod: column.Sliceable, tidyBytes: s.opts.MoveBytes,
	}

	const gatherEvery = 1024 // blocks
	var done [][]block
	previous := []byte{}
	for change, err := range changes {
		if err != nil {
			return nil, err
		}
		if change.Key <= string(previous) {
			return nil, fmt.Errorf("key %q is empty, repeated or out of order", change.Key)
		}
		previous = append(previous[:0], change.Key...)
		if err := f.advance(change.Key); err != nil {
			return nil, err
		}
		if err := f.merge(change.Key, change.Entries); err != nil {
			return nil, err
		}
		if len(f.out) >= gatherEvery {
			done, f.out = append(done, gather(f.out)), f.out[:0]
		}
	}
	if err := f.advance(""); err != nil {
		return nil, err
	}
	f.finish()
	if f.err != nil {
		return nil, f.err
	}
	blocks := gather(append(done, f.out)...)
	f.child.Docs, f.child.Ranges = uint64(f.docs), f.layout.ranges(blocks)
	f.child.Paths, f.child.Writers = f.list.paths, f.writers.writers
	return job.publish(r, f.child, blocks, s.opts.MoveBytes, foldGarbage)
}

// successor starts the manifest that follows parent's.
func successor(parent *Snapshot, plan epoch.Plan) *Manifest {
	p := parent.manifest
	m := &Manifest{
		Number: p.Number + 1, Genesis: p.Genesis, Cut: plan.Cut.Clone(), Time: plan.Time, Doubt: plan.Doubt, Eras: crdt.Closes{},
		Format: cmp.Or(plan.Format, p.Format), Voters: slices.Clone(plan.Voters), Digest: p.Digest, Layout: p.Layout, Phrases: p.Phrases,
		Oversized: slices.Clone(p.Oversized),
	}
	maps.Copy(m.Eras, p.Eras)
	if p.Number > 0 {
		m.Ancestors = append([]epoch.Hash{parent.id.Hash}, p.Ancestors[:min(len(p.Ancestors), maxAncestors-1)]...)
	}
	return m
}

// folder is a fold under way.
type folder struct {
	rewriter
	parent, child *Manifest
	writers       *writerList
	at            crdt.Folding
	lapses        Lapses
	gap           bool // a key has vanished since the last document written
	old, new      document
	sample        []byte // see learnPhrases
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
	for {
		if !f.gap {
			f.copySettled(limit)
		}
		if !f.peek() || !before(f.rec.key, limit) {
			return f.err
		}
		if f.rec.unsettled {
			if err := f.merge(f.rec.key, nil); err != nil {
				return err
			}
		} else if f.take(&f.old) {
			f.write(&f.old, false) // only to stamp it as following a gap
		}
	}
}

// merge folds a change into the next old document, or into none.
func (f *folder) merge(key string, changes []crdt.Entry) error {
	old := &f.old
	old.reset(key)
	existed := f.peek() && f.rec.key == key && f.decode(old)
	if f.err != nil {
		return f.err
	}

	work := mergeCostBytes * (len(old.entries) + len(changes))
	entries, count := old.entries, len(old.entries)
	if count > crdt.BulkyEntries { // to decode it again is better than to hold it beside its successor and their state
		old.entries, old.ages = nil, nil
	}
	load := func(pointer uint32) (string, error) { return f.value(old.longValue(pointer)) }
	folded, err := f.merger.Fold(key, entries, changes, &f.at, load)
	if err == nil {
		err = f.keepLapsed(key, load)
	}
	if err != nil {
		return err
	}
	f.child.Digest = f.child.Digest.Add(folded.Digest)
	f.noteSize(key, folded.Entries)
	for i := range folded.Entries { // a document that expires is unsettled, so every fold comes here for it
		f.child.Expiring = f.child.Expiring || folded.Entries[i].Deadline() != 0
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
		err = f.lapses.Keep(key, lapsed[i])
	}
	return err
}

// noteSize keeps the manifest's list true for f.old, which is to have these entries.
func (f *folder) noteSize(key string, entries []crdt.Entry) {
	valueBytes := func(pointer uint32) int { return int(f.old.longValue(pointer).size) }
	oversized := f.merger.Oversized(entries, &f.at, int(f.old.long.size), valueBytes)
	switch i, listed := slices.BinarySearch(f.child.Oversized, key); {
	case oversized && !listed:
		f.child.Oversized = slices.Insert(f.child.Oversized, i, strings.Clone(key))
	case listed && !oversized:
		f.child.Oversized = slices.Delete(f.child.Oversized, i, i+1)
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
		f.keepRecord(column.StringOf(f.amended))
		return
	}
	f.stopBorrowing()
	if existed && f.peek() {
		f.pass()
	}
	if len(entries) == 0 {
		f.gap = true
		return
	}
	f.new.succeed(&f.old, entries, unsettled, f.child.Number)
	if len(f.old.entries) > crdt.BulkyEntries { // writing the new one needs the room
		f.old = document{}
	}
	f.learnPhrases(&f.new)
	f.write(&f.new, !existed)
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

// maxSampledBytes keeps large values from crowding the rest out of the sample.
const maxSampledBytes = 4 << 10

// learnPhrases samples the values that documents were created with in this epoch,
// and extends the manifest's phrases once it has enough. It looks at what the fold
// keeps: what it was given may differ from node to node in values since replaced.
func (f *folder) learnPhrases(d *document) {
	if len(f.sample) >= f.layout.SampleBytes {
		return
	}
	for i := 0; i < len(d.entries) && len(f.sample) < f.layout.SampleBytes; i++ {
		e := &d.entries[i]
		if d.ages[i].value == f.child.Number && e.Kind == crdt.Value && e.Dot() == e.Incarnation && e.ValuePointer == 0 {
			f.sample = wire.AppendString(f.sample, e.Value[:min(len(e.Value), maxSampledBytes)])
		}
	}
	if len(f.sample) < f.layout.SampleBytes {
		return
	}
	list, err := column.ExtendPhrases(f.pace.ctx, f.parent.Phrases, column.StringOf(f.sample))
	if err != nil {
		f.fail(err)
		return
	}
	f.child.Phrases, f.phrases = list, column.NewPhrases(list)
}
