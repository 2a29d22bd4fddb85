package replica

import (
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// No quorum rule can guard a vote of one. So a sole voter that has restarted, and whose disk may have
// forgotten an epoch, first calls the roll. It asks every depot that it knows of for the newest epoch
// that this one has heard of, and for the depots that it knows of in turn. It votes once all of those have
// answered. The answers do not wait behind changes, so it does not matter how far behind the voter is.

// roll is the state of that call.
type roll struct {
	// named has, in order, the depots that this node has met or been told of. Its roster may lack them.
	named []string
	// met has those of them that were its neighbours. The rest may yet prove to be dismissed, once their listings arrive.
	met   []string
	calls map[string]call
}

// rollAnswer is what one depot knows.
type rollAnswer struct {
	newest epoch.ID
	depots []string
}

func (a rollAnswer) encode() []byte { return appendNames(a.newest.Append(nil), a.depots) }

func decodeRollAnswer(body []byte) (rollAnswer, error) {
	r := wire.NewReader(string(body))
	a := rollAnswer{newest: epoch.ReadID(r), depots: readNames(r)}
	return a, r.Done()
}

func (l *roll) add(name string) {
	if at, known := slices.BinarySearch(l.named, name); !known {
		l.named = slices.Insert(l.named, at, name)
	}
}

func (l *roll) meet(name string) {
	if l.add(name); !slices.Contains(l.met, name) {
		l.met = append(l.met, name)
	}
}

// onRoll leaves out those that refounding has given up for dead.
func onRoll(m roster.Member) bool { return m.Belongs() && !m.IsDismissed() }

// absentees lists the depots whose answers a sole voter still needs.
func (r *Replica) absentees() (names []string) {
	absent := func(name string) bool { return name != r.cfg.Store.Name && !r.roll.calls[name].answered }
	for _, m := range r.members.list {
		if onRoll(m) && absent(m.Name) {
			names = append(names, m.Name)
		}
	}
	for _, name := range r.roll.named {
		if m := r.members.list.Find(name); absent(name) && !onRoll(m) && !m.Removed && (!m.IsDismissed() || slices.Contains(r.roll.met, name)) {
			names = append(names, name)
		}
	}
	return names
}

// callRoll asks each absentee once, and again whenever there is new word of it.
func (r *Replica) callRoll() {
	if !r.restartedAsSoleVoter() || !r.catchup.MetAnother() || r.newest() != r.epoch {
		return
	}
	for _, name := range r.absentees() {
		c := r.roll.calls[name]
		if c.open || !c.endedAt.IsZero() && !r.mesh.LastHeard(name).After(c.endedAt.Add(rollCallEvery)) {
			continue
		}
		r.roll.calls[name] = call{open: true, endedAt: c.endedAt}
		r.ask.Ask(name, []byte{askRoll}, rollAnswerWithin, func(body []byte, err error) {
			r.roll.calls[name] = call{answered: err == nil && r.takeRollAnswer(body), endedAt: r.host.Now()}
		})
	}
}

// takeRollAnswer reports whether the depot knows of no epoch that this node lacks.
func (r *Replica) takeRollAnswer(body []byte) bool {
	a, err := decodeRollAnswer(body)
	if err != nil || a.newest != r.epoch && a.newest.Number >= r.epoch.Number {
		return false
	}
	for _, name := range a.depots {
		r.roll.add(name)
	}
	return true
}

// answerRoll names neighbours as well as members, since one that has just come may have yet to bring its listing.
// It gives an empty answer, which is no answer, if the node cannot tell whom it knows.
func (r *Replica) answerRoll() []byte {
	a := rollAnswer{newest: r.newest()}
	if r.manifest == nil {
		return a.encode()
	}
	if r.members.unread {
		return nil
	}
	list := r.latestRoster()
	for _, m := range list {
		if onRoll(m) {
			a.depots = append(a.depots, m.Name)
		}
	}
	for _, n := range r.mesh.Neighbours() {
		if n.Epoch.Number > 0 && !onRoll(list.Find(n.Name)) {
			a.depots = append(a.depots, n.Name)
		}
	}
	return a.encode()
}

// rollStall takes the place of the vote's own account, which would ask for this node to be brought back.
func (r *Replica) rollStall() string {
	if !r.restartedAsSoleVoter() || r.vouchedFor() || !r.inMajority() || r.host.Now().Sub(r.startedAt) <= catchup.AlarmAfter {
		return ""
	}
	// A depot that has only just come is no cause for alarm.
	names := slices.DeleteFunc(r.absentees(), func(name string) bool { return r.roll.calls[name].endedAt.IsZero() })
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("compaction is stalled: this node is its epoch's only voter, and has not heard from %d members since it started: %.300q. If its disk is an old copy, "+
		"they may have a later epoch. Bring them back, or remove them; or, if its disk was never restored, run: tideline members vouch %s",
		len(names), names[:min(len(names), namedKeys)], r.cfg.Store.Name)
}
