package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// A removal or a revocation is a write like any other, so at first it is on one disk. That disk is unusually likely to
// be the last to have it: its depot may be the one that is closing, or be shut out by another at the same moment.
// So an operator is told that it is done only once a depot that stays has it too.

// spread is one wait for that.
type spread struct {
	subject  string
	deadline time.Time
	held     bool
	done     func(held bool)
}

// AwaitSpread finds out whether a depot that stays has this one's writes on its disk, or there is no other to tell.
// The subject is the depot that they shut out, if any, whose word does not count. It calls done on a later turn of the loop.
func (r *Replica) AwaitSpread(subject string, done func(held bool)) {
	var needs copies.Needs
	r.host.GoUrgently(func(context.Context) {
		number, beyond := r.store.AllWrites()
		needs = copies.Needs{Epoch: number, Changes: beyond.Dots()}
		if !r.store.HasWhole(needs.Changes) { // what they wait for here, the others may lack too
			number, beyond = r.store.AllChanges()
			needs = copies.Needs{Epoch: number, Changes: beyond.Dots(), All: true}
		}
	}, func() {
		mustHear := func(m roster.Member) bool { return m.Belongs() && m.Name != subject && m.Name != r.cfg.Store.Name }
		if !r.members.Unread() && !slices.ContainsFunc(r.members.Latest(), mustHear) {
			done(true)
			return
		}
		s := &spread{subject: subject, deadline: r.host.Now().Add(spreadWithin), done: done}
		r.spreads = append(r.spreads, s)
		counts := func(name string) bool { return name != subject && r.stays(name) }
		r.copies.AwaitAmong(counts, needs, 2, spreadWithin, func(count int) { s.held = count >= 2 })
	})
}

func (r *Replica) stays(name string) bool {
	return !r.members.List().Find(name).IsLeaving() && !r.isRemoved(name)
}

func (r *Replica) tendSpreads() {
	r.spreads = slices.DeleteFunc(r.spreads, func(s *spread) bool {
		// Those that have this depot's own removal answer none of its questions. They say so by turning it away.
		held := s.held || s.subject == r.cfg.Store.Name && slices.ContainsFunc(r.mesh.RemovedAt(), r.stays)
		if !held && r.host.Now().Before(s.deadline) {
			return false
		}
		s.done(held)
		return true
	})
}
