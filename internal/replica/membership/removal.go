package membership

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
	b := wire.AppendUvarint(wire.AppendStrings(nil, l.names), uint64(len(l.coming)))
	for _, voters := range l.coming {
		b = epoch.AppendVoters(b, voters)
	}
	return b
}

func decodeLeavers(answer []byte) (l leavers, ok bool) {
	r := wire.NewReader(string(answer))
	l.names = r.Texts()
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
func (m *Members) RemoveMember(name string, done func(error)) {
	var intent front.Intent
	var err error
	began := m.epoch.Number
	m.host.GoUrgently(func(ctx context.Context) {
		if err = m.front.RemoveMember(ctx, name, false); errors.Is(err, front.ErrMustPoll) {
			intent, err = m.front.BeginRemoval(ctx, name)
		}
	}, func() {
		if err != nil || intent.Name == "" {
			done(err)
			return
		}
		m.removals = append(m.removals, &removal{intent: intent, epoch: began, deadline: m.host.Now().Add(removeWithin), done: done, poll: newPoll()})
	})
}

func newPoll() *poll { return &poll{calls: map[string]call{}} }

func (m *Members) tendRemovals() {
	m.dropDeadIntents()
	pending := m.removals[:0]
	for _, rm := range m.removals {
		majority := 2*rm.poll.answers > len(rm.intent.Voters)
		switch {
		case rm.made:
			if vacated := m.list.Find(rm.intent.Name).Removed && !m.compact.Vacating(); vacated || m.host.Now().After(rm.deadline) {
				rm.done(nil)
			} else {
				pending = append(pending, rm)
			}
			continue
		case majority && rm.spread && m.enoughStay(rm):
			heard := rm.heard // late answers may still add to it
			m.endRemoval(rm, func(ctx context.Context) error {
				return m.front.FinishRemoval(ctx, rm.intent.Name, heard.names, heard.coming)
			})
			continue
		case majority && !rm.spread:
			rm.spread, rm.poll = true, newPoll()
		case majority && m.host.Now().After(rm.deadline):
			m.endRemoval(rm, func(context.Context) error {
				return api.Errorf(api.CodeConflict, "without %s, the voters that answered would be no majority. First bring back those that are away, or remove them and compact. "+
					"If it must go now, and you may then have to refound, force the removal", rm.intent.Name)
			})
			continue
		case m.host.Now().After(rm.deadline):
			m.endRemoval(rm, func(context.Context) error {
				return api.Errorf(api.CodeConflict, "a majority of the voters did not answer, so this depot cannot tell whether others are being removed too. "+
					"Try again when they are in touch; or, if %s must go now, force the removal", rm.intent.Name)
			})
			continue
		}
		m.pollVoters(rm)
		pending = append(pending, rm)
	}
	m.removals = pending
}

// enoughStay reports whether a majority has answered without those that are leaving. One that has not answered may be gone for good.
// Once all have, [front.Front.FinishRemoval] can tell.
func (m *Members) enoughStay(rm *removal) bool {
	staying := 0
	for _, v := range rm.intent.Voters {
		if rm.poll.calls[v.Name].answered && v.Name != rm.intent.Name && !slices.Contains(rm.heard.names, v.Name) {
			staying++
		}
	}
	return 2*staying > len(rm.intent.Voters) || rm.poll.answers == len(rm.intent.Voters)
}

// endRemoval takes the intent back, unless finish succeeds.
func (m *Members) endRemoval(rm *removal, finish func(context.Context) error) {
	var err error
	m.host.GoUrgently(func(ctx context.Context) {
		if err = finish(ctx); err != nil {
			if err := m.front.AbandonRemoval(rm.intent); err != nil {
				m.log.Warn("could not take back the intent to remove a voter", "voter", rm.intent.Name, "error", err)
			}
		}
	}, func() {
		if err != nil || rm.intent.Name == m.cfg.Self.Name { // it would never hear of its own seat
			rm.done(err)
			return
		}
		rm.made, rm.deadline = true, m.host.Now().Add(vacateWithin)
		m.removals = append(m.removals, rm)
	})
}

// pollVoters asks those that have yet to answer, if there is word of them. A search for each that is away would flood the swarm.
func (m *Members) pollVoters(rm *removal) {
	p, now := rm.poll, m.host.Now()
	request := wire.AppendUvarint(rm.intent.Change.Append([]byte{m.cfg.AskLeavers}), rm.epoch)
	for _, v := range rm.intent.Voters {
		take := func(answer []byte, err error) {
			said, holds := decodeLeavers(answer)
			if holds = holds && err == nil; holds {
				p.answers++
				rm.heard.names = append(rm.heard.names, said.names...)
				for _, voters := range said.coming {
					rm.heard.addList(voters)
				}
			}
			p.calls[v.Name] = call{answered: holds, endedAt: m.host.Now()}
		}
		switch c := p.calls[v.Name]; {
		case c.open || c.answered || now.Sub(c.endedAt) < minPollPause:
		case v.Name == m.cfg.Self.Name:
			take(m.AnswerLeavers(request[1:]), nil)
		case now.Sub(m.mesh.LastHeard(v.Name)) < pollHeardWithin:
			p.calls[v.Name] = call{open: true}
			m.ask.Ask(v.Name, request, rm.deadline.Sub(now), take)
		}
	}
}

// AnswerLeavers gives an empty answer if the node lacks the intent that the request names, or may have forgotten others.
func (m *Members) AnswerLeavers(request []byte) []byte {
	in := wire.NewReader(string(request))
	intent, askersEpoch := clock.ReadDot(in), in.Uvarint()
	if in.Done() != nil || !m.catchup.Stage().CaughtUp() || m.unread || !m.store.Clock().Covers(intent) {
		return nil
	}
	answer := leavers{names: m.Latest().Leaving()}
	if m.epoch.Number > askersEpoch {
		answer.addList(m.manifest.Voters)
	}
	for _, voters := range m.compact.ProposedVoters() {
		if m.epoch.Number >= askersEpoch && !epoch.SameSeats(voters, m.manifest.Voters) {
			answer.addList(voters)
		}
	}
	return answer.encode()
}
