package membership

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

func (a rollAnswer) encode() []byte { return wire.AppendStrings(a.newest.Append(nil), a.depots) }

func decodeRollAnswer(body []byte) (rollAnswer, error) {
	r := wire.NewReader(string(body))
	a := rollAnswer{newest: epoch.ReadID(r), depots: r.Texts()}
	return a, r.Done()
}

func (l *roll) add(name string) {
	if at, known := slices.BinarySearch(l.named, name); !known {
		l.named = slices.Insert(l.named, at, name)
	}
}

// Meet puts a neighbour that has an epoch on the roll.
func (m *Members) Meet(name string) {
	l := &m.roll
	if l.add(name); !slices.Contains(l.met, name) {
		l.met = append(l.met, name)
	}
}

// onRoll leaves out those that refounding has given up for dead.
func onRoll(member roster.Member) bool { return member.Belongs() && !member.IsDismissed() }

// Absentees lists the depots whose answers a sole voter still needs.
func (m *Members) Absentees() (names []string) {
	absent := func(name string) bool { return name != m.cfg.Self.Name && !m.roll.calls[name].answered }
	for _, member := range m.list {
		if onRoll(member) && absent(member.Name) {
			names = append(names, member.Name)
		}
	}
	for _, name := range m.roll.named {
		if member := m.list.Find(name); absent(name) && !onRoll(member) && !member.Removed && (!member.IsDismissed() || slices.Contains(m.roll.met, name)) {
			names = append(names, name)
		}
	}
	return names
}

// callRoll asks each absentee once, and again whenever there is new word of it.
func (m *Members) callRoll() {
	if !m.catchup.RestartedAsSoleVoter() || !m.catchup.MetAnother() || m.cfg.Newest() != m.epoch {
		return
	}
	for _, name := range m.Absentees() {
		c := m.roll.calls[name]
		if c.open || !c.endedAt.IsZero() && !m.mesh.LastHeard(name).After(c.endedAt.Add(rollCallEvery)) {
			continue
		}
		m.roll.calls[name] = call{open: true, endedAt: c.endedAt}
		m.ask.Ask(name, []byte{m.cfg.AskRoll}, rollAnswerWithin, func(body []byte, err error) {
			m.roll.calls[name] = call{answered: err == nil && m.takeRollAnswer(body), endedAt: m.host.Now()}
		})
	}
}

// takeRollAnswer reports whether the depot knows of no epoch that this node lacks.
func (m *Members) takeRollAnswer(body []byte) bool {
	a, err := decodeRollAnswer(body)
	if err != nil || a.newest != m.epoch && a.newest.Number >= m.epoch.Number {
		return false
	}
	for _, name := range a.depots {
		m.roll.add(name)
	}
	return true
}

// AnswerRoll names neighbours as well as members, since one that has just come may have yet to bring its listing.
// It gives an empty answer, which is no answer, if the node cannot tell whom it knows.
func (m *Members) AnswerRoll() []byte {
	a := rollAnswer{newest: m.cfg.Newest()}
	if m.manifest == nil {
		return a.encode()
	}
	if m.unread {
		return nil
	}
	list := m.Latest()
	for _, member := range list {
		if onRoll(member) {
			a.depots = append(a.depots, member.Name)
		}
	}
	for _, n := range m.mesh.Neighbours() {
		if n.Epoch.Number > 0 && !onRoll(list.Find(n.Name)) {
			a.depots = append(a.depots, n.Name)
		}
	}
	return a.encode()
}

// rollStall takes the place of the vote's own account, which would ask for this node to be brought back.
func (m *Members) rollStall() string {
	if !m.catchup.RestartedAsSoleVoter() || m.Vouched() || !m.catchup.InMajority() || m.host.Now().Sub(m.startedAt) <= catchup.AlarmAfter {
		return ""
	}
	// A depot that has only just come is no cause for alarm.
	names := slices.DeleteFunc(m.Absentees(), func(name string) bool { return m.roll.calls[name].endedAt.IsZero() })
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("compaction is stalled: this node is its epoch's only voter, and has not heard from %d members since it started: %.300q. If its disk is an old copy, "+
		"they may have a later epoch. Bring them back, or remove them; or, if its disk was never restored, run: tideline members vouch %s",
		len(names), names[:min(len(names), namesShown)], m.cfg.Self.Name)
}
