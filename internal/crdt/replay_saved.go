package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// The verdicts depend on which changes a replay has taken, and not on when. So one that was
// saved can go on to any later clock: a fold's cut, or all that a restart finds.

func (r *Replay) tables() []*docket.Table {
	return []*docket.Table{&r.verdicts, &r.delays, &r.resumes, &r.shortenings, &r.wholes}
}

func (t *tally) fields() ([]*int, []*int64, []*bool) {
	return []*int{&t.count, &t.carried, &t.parked}, []*int64{&t.prematureUntil, &t.latestTakeover, &t.lastOverturned.Rank},
		[]*bool{&t.lacksCreations, &t.hasDiscards, &t.hasYielded, &t.hasTakenBack}
}

// IsWorthSaving reports whether the replay has outgrown so many times its pool's budget. One that damage has left guessing never is.
func (r *Replay) IsWorthSaving(budgets float64) bool {
	return float64(r.docket.Bytes()) > budgets*float64(r.pool.Budget()) && r.guesses.beyond(0) == nil
}

// Save puts the replay on disk, with a note that [Replay.Resume] reads on from. All that has been taken must have been judged.
func (r *Replay) Save(note []byte) (*spill.Saved, error) {
	counts, times, flags := r.fields()
	for _, n := range counts {
		note = wire.AppendVarint(note, int64(*n))
	}
	for _, n := range times {
		note = wire.AppendVarint(note, *n)
	}
	for _, flag := range flags {
		note = wire.AppendBool(note, *flag)
	}
	note = r.lastOverturned.Txn.Append(clock.AppendDots(clock.AppendDots(note, r.awaited), r.overturned))
	for _, table := range r.tables() {
		note = table.Append(note)
	}
	note = wire.AppendBool(note, r.missed != nil)
	for i := 0; r.missed != nil && i < len(r.missed); i++ {
		note = wire.AppendUvarint(note, r.missed[i].Load())
	}
	return r.docket.Save(note)
}

// Resume has a new replay, on the same snapshot, go on from a saved one. If it reports false, the replay can only be closed.
func (r *Replay) Resume(saved *spill.Saved, note *wire.Reader) bool {
	counts, times, flags := r.fields()
	for _, n := range counts {
		*n = int(note.Varint())
	}
	for _, n := range times {
		*n = note.Varint()
	}
	for _, flag := range flags {
		*flag = note.Bool()
	}
	r.awaited, r.overturned, r.lastOverturned.Txn = clock.ReadDots(note), clock.ReadDots(note), clock.ReadDot(note)
	for _, table := range r.tables() {
		table.Read(note)
	}
	if note.Bool() {
		r.missed = new(keyFilter)
		for i := range r.missed {
			r.missed[i].Store(note.Uvarint())
		}
	}
	r.docket.Close()
	r.ledger, r.keys.set.every = ledgerOf(docket.Resume(r.pool, saved.Open(), note)), true
	// A fold rebuts takeovers by its own time. And an epoch is not staked on the notices that spent claims have left behind.
	isUnfitToFold := r.horizon != 0 && (r.latestTakeover > r.horizon || r.hasTakenBack)
	return note.Done() == nil && !isUnfitToFold
}
