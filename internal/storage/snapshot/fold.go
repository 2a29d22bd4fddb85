package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Import makes a swarm's first epoch out of documents in key order.
func (s *Shelf) Import(ctx context.Context, genesis epoch.Hash, docs iter.Seq2[crdt.Doc, error], plan epoch.Plan) (*Snapshot, error) {
	nothing := &Snapshot{manifest: &Manifest{Format: NewestFormat, Genesis: genesis, Layout: s.opts.Layout}}
	snap, err := s.fold(ctx, nothing, docs, plan)
	if err != nil {
		return nil, fmt.Errorf("import the first epoch: %w", err)
	}
	return snap, nil
}

// Fold makes parent's successor. The changes must be in key order, and exactly
// those between parent's cut and the new one. The result depends on nothing but
// the arguments, and is durable on return.
func (s *Shelf) Fold(ctx context.Context, parent *Snapshot, changes iter.Seq2[crdt.Doc, error], plan epoch.Plan) (*Snapshot, error) {
	defer parent.Retain().Close()
	snap, err := s.fold(ctx, parent, changes, plan)
	if err != nil {
		return nil, fmt.Errorf("fold the successor of epoch %s: %w", parent.id, err)
	}
	return snap, nil
}

func (s *Shelf) fold(ctx context.Context, parent *Snapshot, changes iter.Seq2[crdt.Doc, error], plan epoch.Plan) (*Snapshot, error) {
	if plan.Format != 0 && !Knows(plan.Format) {
		return nil, fmt.Errorf("snapshot format: %w %d", vfs.ErrVersion, plan.Format)
	}
	job := s.startJob()
	defer job.end()
	r := &reader{shelf: s, damaged: &parent.damaged, pace: &pacer{ctx: ctx}}
	f := folder{parent: parent.manifest, child: successor(parent, plan)}
	f.rewriter = rewriter{
		scanner: scanner{reader: r, paths: f.parent.Paths, blocks: parent.blocks, sharing: true},
		layout:  f.child.Layout, list: newPathList(f.parent.Paths, true), job: job, coldMethod: dense, tidyBytes: s.opts.MoveBytes,
	}
	f.out = make([]block, 0, len(parent.blocks)+len(parent.blocks)/64)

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
		if err := f.merge(change); err != nil {
			return nil, err
		}
	}
	if err := f.advance(""); err != nil {
		return nil, err
	}
	if f.endBlock(); f.err != nil {
		return nil, f.err
	}
	// Every delta to this epoch will carry the sample, so the phrases pay their way.
	if len(f.sample) >= f.layout.SampleBytes && f.parent.Number > 0 {
		var err error
		if f.child.Phrases, err = learnPhrases(stringOf(f.sample), f.pace); err != nil {
			return nil, err
		}
	}
	f.child.Docs, f.child.Paths, f.child.Ranges = uint64(f.docs), f.list.paths, f.layout.ranges(f.out)
	return job.publish(r, f.child, f.out, s.opts.MoveBytes)
}

// successor starts the manifest that follows parent's.
func successor(parent *Snapshot, plan epoch.Plan) *Manifest {
	p := parent.manifest
	m := &Manifest{
		Number: p.Number + 1, Genesis: p.Genesis, Cut: plan.Cut.Clone(), Time: plan.Time, Eras: crdt.Eras{},
		Format: cmp.Or(plan.Format, p.Format), Voters: slices.Clone(plan.Voters), Digest: p.Digest, Layout: p.Layout,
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
	gap           bool // a key has vanished since the last document written
	old, new      document
	sample        []byte // see noteBirths
	// Scratch space: allocating these for each document would keep the collector busy.
	joined, folded []crdt.Entry
	before, after  crdt.State
}

// mergeCostBytes is what merging one entry costs, in the pacer's terms.
const mergeCostBytes = 128

// advance carries over the old documents before limit, which have no changes.
// Unsettled ones are folded all the same: the new cut and eras may let go of an
// ended life that nobody will ever write to again.
func (f *folder) advance(limit string) error {
	for {
		if !f.gap {
			f.copySettled(limit)
		}
		if !f.peek() || !before(f.rec.key, limit) {
			return f.err
		}
		if f.rec.unsettled {
			if err := f.merge(crdt.Doc{Key: f.rec.key}); err != nil {
				return err
			}
		} else if f.take(&f.old) {
			f.write(&f.old, false) // only to stamp it as following a gap
		}
	}
}

// merge folds a change into the next old document, or into none.
func (f *folder) merge(change crdt.Doc) error {
	old := &f.old
	old.reset(change.Key)
	existed := f.peek() && f.rec.key == change.Key && f.take(old)
	if f.err != nil {
		return f.err
	}

	f.child.Eras.Note(change.Entries)
	f.joined = crdt.Join(f.joined[:0], old.entries, change.Entries)
	f.folded = f.after.Fold(f.folded, f.joined, f.child.Cut, f.parent.Eras)
	state := f.after.Resolve(f.folded, f.child.Cut)
	digestChange, err := crdt.DigestChange(change.Key, f.before.Resolve(old.entries, f.parent.Cut), state,
		func(far uint32) (string, error) { return f.value(old.farValue(far)) })
	if err != nil {
		return err
	}
	f.child.Digest = f.child.Digest.Add(digestChange)

	if len(f.folded) == 0 {
		f.gap = f.gap || existed
	} else {
		f.new.succeed(old, f.folded, state.Unsettled(), f.child.Number)
		f.noteBirths(&f.new)
		f.write(&f.new, !existed)
	}
	if f.err != nil {
		return f.err
	}
	return f.pace.spend(mergeCostBytes * len(f.joined))
}

func (f *folder) write(d *document, created bool) {
	if created || f.gap {
		d.placed, d.stamp, f.gap = f.child.Number, f.child.Number, false
	}
	f.put(d)
}
