package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A node may find that it has changes which the swarm has given up: see [crdt.Mark]. It had them in its overlay
// all along, and is about to adopt an epoch that has marks in their place. Or its disk has read them at last.
// Either way they go into a file of their own, and from there to the quarantine.

// ListedPrefix starts the key of a document that says that some such changes have been listed,
// since other depots may have them too. The rest of the key is a hash of them.
const ListedPrefix = crdt.SystemPrefix + "recovered/"

// OpenHoles lists the filled holes that the node holds, on which no epoch has decided.
func (r *Repairs) OpenHoles(ctx context.Context) (crdt.Marks, error) {
	held := r.store.overlay.View()
	defer held.Close()
	open, err := view.OpenMarks(ctx, held)
	return open.Holes(), err
}

// HoldsBeneath reports whether the node has any of the real changes in some holes that others have filled.
// They must lie between its cut and its clock.
func (r *Repairs) HoldsBeneath(ctx context.Context, holes crdt.Marks) (bool, error) {
	held := r.store.overlay.View()
	defer held.Close()
	ours, err := view.OpenMarks(ctx, held)
	if err != nil {
		return false, err
	}
	if differs := len(ours.Holes().Lack(holes)) > 0; differs || !ours.AreCoarse() {
		return differs, nil
	}
	spans, err := changesBeneath(ctx, held, holes)
	return len(spans) > 0, err
}

// Overruled reports that the last epoch to be adopted has another version of some changes than this node had.
func (r *Repairs) Overruled() bool { return r.overruled.Load() }

// saveOverruled saves the changes in the overlay that an epoch has given up, before its cut hides them.
func (r *Repairs) saveOverruled(ctx context.Context, next *snapshot.Snapshot) error {
	shown, held := r.store.superblock(), r.store.overlay.View()
	defer held.Close()
	theirs, err := view.FinalMarks(next)
	if err != nil {
		return unlessDamage(err)
	}
	theirs = slices.DeleteFunc(theirs, func(m crdt.Mark) bool { return shown.Cut().Covers(m.Dot()) || held.Seq(m.Writer) <= m.From })
	ours, err := view.OpenMarks(ctx, held)
	if unlessDamage(err) != nil {
		return err
	}
	ours = slices.DeleteFunc(ours, func(m crdt.Mark) bool { return !next.Manifest().Cut.Covers(m.Dot()) })
	differs := !slices.Equal(ours, theirs) || theirs.AreCoarse()
	if r.overruled.Store(differs); !differs || len(theirs) == 0 {
		return nil
	}
	spans, err := changesBeneath(ctx, held, theirs)
	if err != nil {
		return err
	}
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	return r.files.SaveGivenUp(spans)
}

// changesBeneath returns what the overlay has of clients' writes whose numbers the marks have taken.
func changesBeneath(ctx context.Context, held *overlay.View, marks crdt.Marks) (spans []crdt.Span, _ error) {
	for doc, err := range held.Keys(ctx, "", crdt.SystemPrefix) {
		if unlessDamage(err) != nil {
			return nil, err
		}
		for i := range doc.Entries {
			if e := &doc.Entries[i]; marks.Covers(e.Dot()) {
				spans = append(spans, crdt.Span{Writer: e.Writer, From: e.Seq - 1, To: e.Seq, Rows: string(crdt.AppendRow(nil, doc.Key, e))})
			}
		}
	}
	return spans, nil
}

// unlessDamage is for work that must go on with what could be read, since the repair comes after it.
func unlessDamage(err error) error {
	if errors.Is(err, vfs.ErrDamaged) {
		return nil
	}
	return err
}

// givenUpTest tells which spans may have been given up. It errs toward yes.
func (r *Repairs) givenUpTest(ctx context.Context) func(crdt.Span) bool {
	v, err := r.store.layers()
	if err != nil {
		return func(crdt.Span) bool { return true }
	}
	defer v.Close()
	final, finalErr := view.FinalMarks(v.Snapshot)
	open, openErr := view.OpenMarks(ctx, v.Overlay)
	return func(span crdt.Span) bool {
		return cmp.Or(finalErr, openErr) != nil || r.store.superblock().Losses.GaveUp(span) ||
			final.Overlap(span.Writer, span.From, span.To) || open.Overlap(span.Writer, span.From, span.To)
	}
}

// MayHaveGivenUp reports that [Repairs.ListGivenUp] may have something to do. It does no I/O.
func (r *Repairs) MayHaveGivenUp() bool { return !r.files.NoGivenUp.Load() }

// Unlisted counts the changes that wait for that. They are in no clock, so nothing shows that another disk has them.
func (r *Repairs) Unlisted() uint64 { return r.files.GivenUpChanges() }

// ListGivenUp lists in the quarantine what those files hold, once an epoch has given it up for good.
// Only one call may run at a time.
func (r *Repairs) ListGivenUp() error {
	r.files.NoGivenUp.Store(true)
	numbers, err := r.files.GivenUp()
	left := false
	for _, number := range numbers {
		done, fileErr := r.listFile(number)
		left, err = left || !done, cmp.Or(err, fileErr)
	}
	if left || err != nil {
		r.files.NoGivenUp.Store(false)
	}
	return err
}

// lateWrites names what one writer's changes that were given up did to one key.
type lateWrites struct {
	key    string
	writer clock.WriterID
}

func (r *Repairs) listFile(number uint64) (done bool, err error) {
	v, err := r.store.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	marks, err := view.FinalMarks(v.Snapshot)
	if err != nil {
		return false, err
	}
	late := map[lateWrites][]crdt.Entry{}
	var undecided []crdt.Span
	found, err := r.files.ReadGivenUp(number, func(rec commitlog.Record) error {
		for _, span := range rec.Spans {
			if !v.Committed(span.Last()) {
				undecided = append(undecided, span)
			}
			for rows := wire.NewReader(span.Rows); rows.Len() > 0 && rows.Err() == nil; {
				var e crdt.Entry
				if key := crdt.ReadRow(rows, &e); key < crdt.SystemPrefix && marks.Covers(e.Dot()) {
					late[lateWrites{key, e.Writer}] = append(late[lateWrites{key, e.Writer}], e)
				}
			}
		}
		return nil
	})
	if err == nil && len(undecided) > 0 {
		undecided, err = r.takeBackLost(undecided)
	}
	if err != nil || len(undecided) > 0 {
		return false, err
	}
	if found.Damaged || found.Torn || found.Refused {
		r.store.damageAlarm("a file of writes that had been given up", fmt.Errorf("%s is %w", found.Name, vfs.ErrDamaged))
	}
	if err := r.listLate(v, late); err != nil || found.Refused { // the disk may yet read the rest
		return false, err
	}
	return true, r.files.RemoveGivenUp(number)
}

// takeBackLost strands those of some spans that this node has lost, for [Repairs.Release], and returns the rest.
// A file may have been made in doubt, of writes that nobody had given up, and be their last copy by now.
func (r *Repairs) takeBackLost(spans []crdt.Span) (rest []crdt.Span, _ error) {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	var lost []crdt.Span
	for _, span := range spans {
		isOwn := slices.ContainsFunc(r.store.superblock().Losses, func(l commitlog.Loss) bool { return l.Writer == span.Writer })
		if isOwn && span.To > r.store.Seq(span.Writer) && !r.store.superblock().Losses.GaveUp(span) && !r.store.superblock().Losses.AreStranded([]crdt.Span{span}) {
			lost = append(lost, span)
		} else {
			rest = append(rest, span)
		}
	}
	if len(lost) == 0 {
		return rest, nil
	}
	lost = r.takeBack([]commitlog.Record{{Spans: lost}})
	r.strand(lost)
	return rest, r.store.checkpointLocked(context.Background())
}

func (r *Repairs) listLate(v *view.View, late map[lateWrites][]crdt.Entry) error {
	var listings, notes []*write
	byKey := func(a, b lateWrites) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.writer, b.writer)) }
	for _, id := range slices.SortedFunc(maps.Keys(late), byKey) {
		entries := crdt.Squash(late[id])
		noteKey := listedKey(id.key, entries)
		noted, noteErr := v.Entries(noteKey)
		stored, err := v.Entries(id.key)
		if err := cmp.Or(noteErr, err); err != nil {
			return err
		}
		if left := crdt.Resolve(stored, v).Recoverable(entries); len(noted) == 0 && len(left) > 0 {
			listings, notes = append(listings, listingOf(id.key, left)), append(notes, noteOfListing(noteKey))
		}
	}
	// Writes may overtake each other in the queue, and a note without its listing would lose that for good.
	r.store.submitAll(listings)
	var err error
	var due []*write
	for i, w := range listings {
		if err = cmp.Or(err, w.err); w.err == nil {
			due = append(due, notes[i])
		}
	}
	if len(due) > 0 {
		r.store.cfg.Log.Warn("writes that were given up have turned up, and are now in the quarantine", "documents", len(due))
		r.store.submitAll(due) // one that fails costs only a repeated entry
	}
	return err
}

// listedKey is the same at two depots only if they have the same of one writer's changes to a key.
func listedKey(key string, entries []crdt.Entry) string {
	sum := xxh3.New()
	for i := range entries {
		_, _ = sum.Write(entries[i].Dot().Append(crdt.AppendSlot([]byte(key), &entries[i]))) // it cannot fail
	}
	return fmt.Sprintf("%s%016x", ListedPrefix, sum.Sum64())
}

func listingOf(key string, left []crdt.Entry) *write {
	w := &write{claims: true}
	w.steps = []step{{key: key, replaces: true, make: func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		return c.Recover(key, state, left, by), nil
	}}}
	for i := range left {
		w.size += len(left[i].Value)
	}
	return w
}

func noteOfListing(key string) *write {
	return &write{steps: []step{{key: key, make: func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		empty, _ := crdt.ParseEdit(crdt.Put, []byte(`{}`)) // it cannot fail
		return c.Edit(key, state, empty, by)
	}}}}
}
