package snapshot

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tideline/internal/clock"
	"tideline/internal/epoch"
	"tideline/internal/merge"
)

// Import makes a swarm's first epoch out of documents in key order.
func (s *Shelf) Import(ctx context.Context, genesis epoch.Hash, docs iter.Seq2[merge.Doc, error], cut clock.Vector, voters []epoch.Voter) (*Snapshot, error) {
	nothing := &Snapshot{manifest: &Manifest{Genesis: genesis, Layout: s.opts.Layout}}
	snap, err := s.fold(ctx, nothing, docs, cut, voters)
	if err != nil {
		return nil, fmt.Errorf("import the first epoch: %w", err)
	}
	return snap, nil
}

// Fold makes parent's successor. The changes must be in key order, and exactly
// those between parent's cut and the new one. The result depends on nothing but
// the arguments, and is durable on return.
func (s *Shelf) Fold(ctx context.Context, parent *Snapshot, changes iter.Seq2[merge.Doc, error], cut clock.Vector, voters []epoch.Voter) (*Snapshot, error) {
	defer parent.Retain().Close()
	snap, err := s.fold(ctx, parent, changes, cut, voters)
	if err != nil {
		return nil, fmt.Errorf("fold the successor of epoch %s: %w", parent.id, err)
	}
	return snap, nil
}

func (s *Shelf) fold(ctx context.Context, parent *Snapshot, changes iter.Seq2[merge.Doc, error], cut clock.Vector, voters []epoch.Voter) (*Snapshot, error) {
	job := s.startJob()
	defer job.end()
	r := &reader{shelf: s, damaged: &parent.damaged, pace: &pacer{ctx: ctx}}
	f := folder{parent: parent.manifest, child: successor(parent, cut, voters)}
	f.rewriter = rewriter{scanner: scanner{reader: r, blocks: parent.blocks}, layout: f.child.Layout, job: job}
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
		if err := f.apply(change); err != nil {
			return nil, err
		}
	}
	f.closeGap("")
	f.copyUntil(maxSize)
	if f.endBlock(); f.err != nil {
		return nil, f.err
	}
	f.child.Docs, f.child.Ranges = uint64(f.docs), f.layout.ranges(f.out)
	return job.publish(r, f.child, f.out, s.opts.MoveBytes)
}

// successor starts the manifest that follows parent's.
func successor(parent *Snapshot, cut clock.Vector, voters []epoch.Voter) *Manifest {
	p := parent.manifest
	m := &Manifest{
		Number: p.Number + 1, Genesis: p.Genesis, Cut: cut.Clone(), Eras: merge.Eras{},
		Voters: slices.Clone(voters), Digest: p.Digest, Layout: p.Layout,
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
	before, after document
	joined        []merge.Entry
}

// mergeCostBytes is what merging one entry costs, in the pacer's terms.
const mergeCostBytes = 128

func (f *folder) apply(change merge.Doc) error {
	f.closeGap(change.Key)
	f.copyBefore(change.Key)
	old := &f.before
	old.reset(change.Key)
	existed := f.peek() && f.rec.key == change.Key && f.take(old)
	if f.err != nil {
		return f.err
	}

	f.child.Eras.Note(change.Entries)
	f.joined = merge.Join(f.joined[:0], old.entries, change.Entries)
	folded := merge.Fold(f.joined, f.child.Cut, f.parent.Eras)
	state := merge.Resolve(folded, f.child.Cut)
	delta, err := merge.DigestChange(change.Key, merge.Resolve(old.entries, f.parent.Cut), state,
		func(far uint32) (string, error) { return f.value(old.far[far-1]) })
	if err != nil {
		return err
	}
	f.child.Digest = f.child.Digest.Add(delta)

	if len(folded) == 0 {
		f.gap = f.gap || existed
	} else {
		f.after.succeed(old, folded, state.Unsettled(), f.child.Number)
		f.write(&f.after, !existed)
	}
	if f.err != nil {
		return f.err
	}
	return f.pace.spend(mergeCostBytes * len(f.joined))
}

// closeGap stamps the old document that follows a vanished key, unless the next
// change comes first and so takes its place. An empty key means no more changes.
func (f *folder) closeGap(nextChange string) {
	if f.gap && f.peek() && (nextChange == "" || f.rec.key < nextChange) && f.take(&f.before) {
		f.write(&f.before, false)
	}
}

func (f *folder) write(d *document, created bool) {
	if created || f.gap {
		d.placed, d.stamp, f.gap = f.child.Number, f.child.Number, false
	}
	f.put(d)
}

// succeed makes d the version of old that has these entries, with the stamp now
// on whatever differs.
func (d *document) succeed(old *document, entries []merge.Entry, unsettled bool, now uint64) {
	ages := d.ages[:0]
	*d = *old
	d.entries, d.ages, d.unsettled = entries, ages, unsettled
	if unsettled != old.unsettled {
		d.stamp = now
	}
	from := 0 // the first old entry that has not been matched or passed
	for start, end := 0, 0; start < len(entries); start = end {
		end = fieldEnd(entries, start)
		at, to := old.findField(from, &entries[start])
		if at != from || at == to {
			d.shaped, d.stamp = now, now
		}
		from = to

		same := to-at == end-start
		for i := start; i < end; i++ {
			a := age{now, now}
			if j, ok := old.findSlot(at, to, &entries[i]); ok && sameValue(&old.entries[j], &entries[i]) {
				a, same = old.ages[j], same && slices.Equal(old.entries[j].Marks, entries[i].Marks)
			} else {
				same = false
			}
			d.ages = append(d.ages, a)
		}
		for i := start; i < end && !same; i++ {
			d.ages[i].field, d.stamp = now, now
		}
	}
	if from < len(old.entries) {
		d.shaped, d.stamp = now, now
	}
}

// findField returns the entries, at or after from, that are in e's field.
func (d *document) findField(from int, e *merge.Entry) (start, end int) {
	for ; from < len(d.entries); from++ {
		if c := merge.CompareField(&d.entries[from], e); c == 0 {
			return from, fieldEnd(d.entries, from)
		} else if c > 0 {
			break
		}
	}
	return from, from
}

// findSlot looks for e's slot among the entries from start to end.
func (d *document) findSlot(start, end int, e *merge.Entry) (int, bool) {
	for start < end {
		switch mid := (start + end) / 2; merge.CompareSlot(&d.entries[mid], e) {
		case 0:
			return mid, true
		case -1:
			start = mid + 1
		default:
			end = mid
		}
	}
	return 0, false
}

// sameValue reports whether two entries of one slot differ at most in their marks.
func sameValue(a, b *merge.Entry) bool {
	return a.Seq == b.Seq && a.Time == b.Time && a.Kind == b.Kind && a.Guarded == b.Guarded && a.Far == b.Far && a.Value == b.Value
}
