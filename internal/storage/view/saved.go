package view

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// To judge afresh takes as long as there are undecided transactions. So once a replay has outgrown its memory, the judge
// saves it now and then. A fold, or a restart, goes on from a save and judges only what came later. See journal 861.

const (
	// A replay is saved once it is as large as its budget, and for a restart too once it is lastingBudgets as large.
	// An ordinary epoch ends before that, and needs no sync.
	lastingBudgets = 2.5
	// A fold's cut may lack some of what the last save has, so the one before stays too.
	mostSaves = 2
)

// save is a replay on disk.
type save struct {
	*spill.Saved
	epoch epoch.ID
	clock clock.Vector
	txns  int
	rest  wire.Reader // of its note
	users int
}

func readSave(saved *spill.Saved) *save {
	r := wire.NewReader(saved.Note)
	s := &save{Saved: saved, epoch: epoch.ReadID(r), clock: clock.ReadVector(r), txns: int(r.Uvarint()), users: 1}
	s.rest = *r
	return s
}

func (s *save) release() {
	if s.users--; s.users == 0 {
		s.Close()
	}
}

// saves is guarded by the judge's lock.
type saves struct {
	pool   *spill.Pool
	usable []*save // the newest last
	// kept is the one that the next start may find. It stays open until another has taken its place, even if it is of no use.
	kept  *save
	drops int // counts the calls of [saves.dropAll]
}

func (all *saves) drop(isUseless func(*save) bool) {
	all.usable = slices.DeleteFunc(all.usable, func(s *save) bool {
		if !isUseless(s) {
			return false
		}
		s.release()
		return true
	})
}

func (all *saves) dropAll() {
	all.drop(func(*save) bool { return true })
	all.drops++
}

// dropIfLost is for a replay's error. They share its files.
func (all *saves) dropIfLost(err error) {
	if errors.Is(err, spill.ErrLost) {
		all.dropAll()
	}
}

// within returns the newest that has judged only some of a view's changes up to a clock, or nil.
func (all *saves) within(v *View, upto clock.Vector) *save {
	for _, s := range slices.Backward(all.usable) {
		if s.epoch == v.Epoch() && upto.Includes(s.clock) && !v.Overlay.MayTakeBack(s.clock) {
			return s
		}
	}
	return nil
}

// Load gives the judge its pool, and what was kept there unless that is nil. IsHeld says whether the store surely still has every change that a clock covers.
func (j *Judge) Load(pool *spill.Pool, kept *spill.Saved, isHeld func(clock.Vector) bool) {
	if j.saves.pool = pool; kept == nil {
		return
	}
	j.saves.kept = readSave(kept)
	if s := j.saves.kept; isHeld(s.clock) {
		s.users, j.saves.usable = s.users+1, []*save{s}
	}
	_ = j.DiscardUseless() // the next save tries again
}

// Close is [Judge.Reset] for the end of the process.
func (j *Judge) Close() {
	j.mu.Lock()
	if s := j.saves.kept; s != nil && slices.Contains(j.saves.usable, s) {
		j.saves.drop(func(other *save) bool { return other == s })
		s.Leave()
		j.saves.kept = nil
	}
	j.mu.Unlock()
	j.Reset()
	_ = j.DiscardUseless() // the next start finds it short, or of another epoch
}

// replayOf judges all of a view.
func (j *Judge) replayOf(v *View) (*crdt.Replay, error) {
	ctx, o := context.Background(), v.Overlay
	all := snapshot.Beyond{Txns: o.Docs(ctx, crdt.TxnPrefix), Endings: o.Docs(ctx, ""), ByKey: crdt.ChangesByKey(o.Get), Known: o}
	if s := j.saves.within(v, o.Clock()); s != nil {
		rest := o.Beyond(s.clock)
		from := &snapshot.Start{Saved: s.Saved, Note: s.rest, Clock: s.clock, Txns: rest.Docs(ctx, crdt.TxnPrefix), Endings: rest.Docs(ctx, "")}
		if replay, err := v.Snapshot.Resume(from, all); err == nil {
			return replay, nil
		}
		j.saves.dropAll()
	}
	return v.Snapshot.Replay(all)
}

// StartFold returns what the fold of a view up to a cut may go on from, or nil. The caller must call done when the fold has ended.
func (j *Judge) StartFold(ctx context.Context, v *View, cut clock.Vector, h *snapshot.Headway) (_ *snapshot.Start, done func()) {
	txns, _ := j.Undecided()
	changes := 0
	for w, seq := range cut {
		changes += int(seq - min(seq, v.Snapshot.Manifest().Cut[w]))
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.saves.within(v, cut)
	if h.Expect(changes, txns, 0); s == nil {
		return nil, func() {}
	}
	since, err := v.Overlay.Between(ctx, s.clock, cut)
	if err != nil {
		return nil, func() {}
	}
	h.Expect(changes, txns, s.txns)
	s.users++
	return &snapshot.Start{Saved: s.Saved, Note: s.rest, Clock: s.clock, Endings: since}, func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		s.release()
	}
}

// Save saves the present replay, if that is due. Sync must make all that a view shows durable.
// Only one call may run at a time, and no [Judge.Reset] beside it.
func (j *Judge) Save(take func() (*View, error), sync func() error) error {
	fork, note, drops := j.forkToSave(take)
	if fork == nil {
		return j.DiscardUseless()
	}
	saved, err := fork.Save(note)
	isLasting := fork.IsWorthSaving(lastingBudgets)
	if fork.Close(); err != nil {
		return errors.Join(err, j.DiscardUseless())
	}
	s := readSave(saved)
	j.mu.Lock()
	if all := &j.saves; all.drops == drops {
		s.users, all.usable = s.users+1, append(all.usable, s)
		useless := slices.Clone(all.usable[:max(0, len(all.usable)-mostSaves)])
		all.drop(func(s *save) bool { return slices.Contains(useless, s) })
	} else {
		isLasting = false
	}
	j.mu.Unlock()
	if isLasting {
		if err = sync(); err == nil {
			err = j.saves.pool.Keep(saved)
		}
	}
	j.mu.Lock()
	if isLasting && err == nil {
		s, j.saves.kept = j.saves.kept, s
	}
	if s != nil {
		s.release()
	}
	j.mu.Unlock()
	return errors.Join(err, j.DiscardUseless())
}

func (j *Judge) forkToSave(take func() (*View, error)) (_ *crdt.Replay, note []byte, drops int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	s, all := j.current, &j.saves
	if s == nil || s.replay == nil {
		return nil, nil, 0
	}
	if all.drop(func(other *save) bool { return other.epoch != s.epoch }); !s.replay.IsWorthSaving(1) {
		return nil, nil, 0
	}
	v, err := j.viewLocked(take)
	if err != nil {
		return nil, nil, 0
	}
	defer v.Close()
	if s = j.current; !all.isDue(s.replay, v) {
		return nil, nil, 0
	}
	return s.replay.Fork(), wire.AppendUvarint(v.Overlay.Clock().Append(v.Epoch().Append(nil)), uint64(s.replay.Len())), all.drops
}

// isDue spaces the saves out, since each writes about as much as the budget.
func (all *saves) isDue(replay *crdt.Replay, v *View) bool {
	if len(all.usable) == 0 || !replay.IsWorthSaving(1) {
		return replay.IsWorthSaving(1)
	}
	last := all.usable[len(all.usable)-1]
	if !replay.IsWorthSaving(lastingBudgets) {
		return replay.Len() > last.txns+last.txns/4
	}
	// A restart reads each table that has anything since. At a depot, this allows as many entries as 100,000 claims have.
	const budgetPerEntry = 96
	return last != all.kept || v.Overlay.Beyond(last.clock).TableEntries() > int64(all.pool.Budget()/budgetPerEntry)
}

// DiscardUseless removes the files of the saves that have been dropped. It must not run beside [Judge.Save].
func (j *Judge) DiscardUseless() error {
	j.mu.Lock()
	all := &j.saves
	isUseless := all.kept != nil && !slices.Contains(all.usable, all.kept)
	j.mu.Unlock()
	if all.pool == nil {
		return nil
	}
	defer all.pool.Tidy()
	if !isUseless {
		return nil
	}
	err := all.pool.Keep(nil)
	j.mu.Lock()
	defer j.mu.Unlock()
	all.kept.release() // which removes its files, so that it is not whole in any case
	all.kept = nil
	return err
}
