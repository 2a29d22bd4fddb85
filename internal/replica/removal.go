package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// A removal shuts a voter out at once and for good, though its seat lasts until the next epoch. So removals at
// several depots, each of which leaves enough voters, could together leave too few ever to make that epoch.
//
// A depot therefore puts its intent on the roster first, and waits until a majority of the voters has that.
// Then it asks a majority who is leaving, and counts them all as gone. Of any number of removals, the last
// whose intent reaches a majority learns of all the others. One round would not do, since each of three might hear of just one other.
//
// The next epoch's voters are named when its fold begins, long before it is committed. So the voters also tell
// of the lists that they have seen proposed, and a depot that has yet to get its seat is removed in the same way.
// A list that comes later needs the consent of a majority, which gives none if it names a depot that is leaving.

// removal is one under way.
type removal struct {
	intent   front.Intent
	epoch    uint64 // the node's, before it made the intent
	deadline time.Time
	done     func(error)
	poll     *poll
	// spread says that the first poll has found the intent at a majority.
	spread bool
	heard  leavers // all that the voters have said
	// made says that the depot is shut out, and that the answer waits for its seat to be vacated.
	made bool
}

// leavers is a voter's answer.
type leavers struct {
	names []string
	// coming has the lists of voters that may follow the one which the question names.
	coming [][]epoch.Voter
}

func (l leavers) encode() []byte {
	b := wire.AppendUvarint(appendNames(nil, l.names), uint64(len(l.coming)))
	for _, voters := range l.coming {
		b = epoch.AppendVoters(b, voters)
	}
	return b
}

func decodeLeavers(answer []byte) (l leavers, ok bool) {
	r := wire.NewReader(string(answer))
	l.names = readNames(r)
	for range r.Count(1) {
		l.coming = append(l.coming, epoch.ReadVoters(r))
	}
	return l, r.Done() == nil
}

func (l *leavers) addList(voters []epoch.Voter) {
	if !slices.ContainsFunc(l.coming, func(known []epoch.Voter) bool { return epoch.SameSeats(known, voters) }) {
		l.coming = append(l.coming, voters)
	}
}

// poll is one round of questions to the voters.
type poll struct {
	calls   map[string]call
	answers int
}

// RemoveMember shuts a depot out of the swarm, unless too few voters might be left. It calls done on a later turn of the loop.
func (r *Replica) RemoveMember(name string, done func(error)) {
	var intent front.Intent
	var err error
	began := r.epoch.Number
	r.host.GoUrgently(func(ctx context.Context) {
		if err = r.front.RemoveMember(ctx, name, false); errors.Is(err, front.ErrMustPoll) {
			intent, err = r.front.BeginRemoval(ctx, name)
		}
	}, func() {
		if err != nil || intent.Name == "" {
			done(err)
			return
		}
		r.removals = append(r.removals, &removal{intent: intent, epoch: began, deadline: r.host.Now().Add(removeWithin), done: done, poll: newPoll()})
	})
}

func newPoll() *poll { return &poll{calls: map[string]call{}} }

func (r *Replica) tendRemovals() {
	r.dropDeadIntents()
	pending := r.removals[:0]
	for _, m := range r.removals {
		majority := 2*m.poll.answers > len(m.intent.Voters)
		switch {
		case m.made:
			if vacated := r.members.list.Find(m.intent.Name).Removed && !r.compact.Vacating(); vacated || r.host.Now().After(m.deadline) {
				m.done(nil)
			} else {
				pending = append(pending, m)
			}
			continue
		case majority && m.spread:
			heard := m.heard // late answers may still add to it
			r.endRemoval(m, func(ctx context.Context) error {
				return r.front.FinishRemoval(ctx, m.intent.Name, heard.names, heard.coming)
			})
			continue
		case majority:
			m.spread, m.poll = true, newPoll()
		case r.host.Now().After(m.deadline):
			r.endRemoval(m, func(context.Context) error {
				return api.Errorf(api.CodeConflict, "a majority of the voters did not answer, so this depot cannot tell whether others are being removed too. "+
					"Try again when they are in touch; or, if %s must go now, force the removal", m.intent.Name)
			})
			continue
		}
		r.pollVoters(m)
		pending = append(pending, m)
	}
	r.removals = pending
}

// endRemoval takes the intent back, unless finish succeeds.
func (r *Replica) endRemoval(m *removal, finish func(context.Context) error) {
	var err error
	r.host.GoUrgently(func(ctx context.Context) {
		if err = finish(ctx); err != nil {
			if err := r.front.AbandonRemoval(m.intent); err != nil {
				r.log.Warn("could not take back the intent to remove a voter", "voter", m.intent.Name, "error", err)
			}
		}
	}, func() {
		if err != nil || m.intent.Name == r.cfg.Store.Name { // it would never hear of its own seat
			m.done(err)
			return
		}
		m.made, m.deadline = true, r.host.Now().Add(vacateWithin)
		r.removals = append(r.removals, m)
	})
}

// pollVoters asks those that have yet to answer, if there is word of them. A search for each that is away would flood the swarm.
func (r *Replica) pollVoters(m *removal) {
	p, now := m.poll, r.host.Now()
	request := wire.AppendUvarint(m.intent.Change.Append([]byte{askLeavers}), m.epoch)
	for _, v := range m.intent.Voters {
		take := func(answer []byte, err error) {
			said, holds := decodeLeavers(answer)
			if holds = holds && err == nil; holds {
				p.answers++
				m.heard.names = append(m.heard.names, said.names...)
				for _, voters := range said.coming {
					m.heard.addList(voters)
				}
			}
			p.calls[v.Name] = call{answered: holds, endedAt: r.host.Now()}
		}
		switch c := p.calls[v.Name]; {
		case c.open || c.answered || now.Sub(c.endedAt) < minPollPause:
		case v.Name == r.cfg.Store.Name:
			take(r.answerLeavers(request[1:]), nil)
		case now.Sub(r.mesh.LastHeard(v.Name)) < pollHeardWithin:
			p.calls[v.Name] = call{open: true}
			r.ask.Ask(v.Name, request, m.deadline.Sub(now), take)
		}
	}
}

// answerLeavers gives an empty answer if the node lacks the intent that the request names, or may have forgotten others.
func (r *Replica) answerLeavers(request []byte) []byte {
	in := wire.NewReader(string(request))
	intent, askersEpoch := clock.ReadDot(in), in.Uvarint()
	if in.Done() != nil || !r.catchup.Stage().CaughtUp() || r.members.unread || !r.store.Clock().Covers(intent) {
		return nil
	}
	answer := leavers{names: r.latestRoster().Leaving()}
	if r.epoch.Number > askersEpoch {
		answer.addList(r.manifest.Voters)
	}
	for _, voters := range r.compact.ProposedVoters() {
		if r.epoch.Number >= askersEpoch && !epoch.SameSeats(voters, r.manifest.Voters) {
			answer.addList(voters)
		}
	}
	return answer.encode()
}
