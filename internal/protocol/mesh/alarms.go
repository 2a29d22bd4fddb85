package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Nobody can ask a depot behind NAT how it is. So a node tells its neighbours the codes of its alarms when they
// change, and from there they travel with gossip, as one more column of its table. Both ends of a link remember that
// column, and only changes to it are sent, so alarms that stand cost nothing. Each is as old as its row (journal 175).

// alarmSet is all the codes that a node has. Zero is no word of them, which is not the same as none.
// Otherwise bit 0 is set, and bit i+1 stands for code i of [api.AlarmCodes].
type alarmSet uint64

var alarmCodes = api.AlarmCodes()

func alarmSetOf(codes []api.AlarmCode) alarmSet {
	set := alarmSet(1)
	for _, code := range codes {
		set |= 2 << max(0, slices.Index(alarmCodes, code)) // the first is api.AlarmOther
	}
	return set
}

// codes is nil if there is no word.
func (s alarmSet) codes() []api.AlarmCode {
	if s == 0 {
		return nil
	}
	if s>>(len(alarmCodes)+1) != 0 { // a later release's
		s |= alarmSetOf([]api.AlarmCode{api.AlarmOther})
	}
	codes := []api.AlarmCode{}
	for i, code := range alarmCodes {
		if s&(2<<i) != 0 {
			codes = append(codes, code)
		}
	}
	return codes
}

func (s *alarmSet) appendTo(b []byte) []byte {
	return wire.AppendUvarint(append(b, kindAlarms), uint64(*s))
}

// SetAlarms says which alarms this node has now. Until it is first called, the swarm takes them to be unknown.
func (m *Mesh) SetAlarms(codes []api.AlarmCode) { m.alarms = alarmSetOf(codes) }

// tellAlarms goes before a heartbeat, which dates them.
func (m *Mesh) tellAlarms(l *link) {
	if l.sentAlarms != m.alarms {
		l.sentAlarms = m.alarms
		m.send(l, &l.sentAlarms)
	}
}

// alarmTable is the column of alarms that one end of a link has told the other, by place on a roster.
type alarmTable struct {
	roster uint64
	sets   []alarmSet
}

func (t *alarmTable) at(roster uint64, place int) alarmSet {
	if roster != t.roster || place >= len(t.sets) {
		return 0
	}
	return t.sets[place]
}

func (t *alarmTable) apply(c *alarmChanges) {
	if c.roster != t.roster {
		*t = alarmTable{roster: c.roster}
	}
	for _, change := range c.changes {
		t.sets = append(t.sets, make([]alarmSet, max(0, change.place+1-len(t.sets)))...)
		t.sets[change.place] = change.set
	}
}

// tellAlarmChanges goes before gossip that has just been made. It returns the bytes sent.
func (m *Mesh) tellAlarmChanges(l *link, g *gossip) int {
	c := alarmChanges{roster: g.roster}
	for i, d := range m.directory.members[:len(g.table)] {
		if d.alarms != l.sentAlarmTable.at(g.roster, i) {
			c.changes = append(c.changes, alarmChange{i, d.alarms})
		}
	}
	if len(c.changes) == 0 {
		return 0
	}
	l.sentAlarmTable.apply(&c)
	return m.send(l, &c)
}

// alarmChanges brings an alarmTable up to date.
type alarmChanges struct {
	roster  uint64
	changes []alarmChange // in rising order of place
}

type alarmChange struct {
	place int
	set   alarmSet
}

func (c *alarmChanges) appendTo(b []byte) []byte {
	b = wire.AppendUint64(append(b, kindAlarmChanges), c.roster)
	b = wire.AppendUvarint(b, uint64(len(c.changes)))
	next := 0
	for _, change := range c.changes {
		b = wire.AppendUvarint(b, uint64(change.place-next))
		b = wire.AppendUvarint(b, uint64(change.set))
		next = change.place + 1
	}
	return b
}

func readAlarmChanges(r *wire.Reader) *alarmChanges {
	c := &alarmChanges{roster: r.Uint64()}
	next := 0
	for range r.Count(2) {
		place := next + int(min(r.Uvarint(), maxDepots))
		if place >= maxDepots {
			r.Fail()
			break
		}
		c.changes = append(c.changes, alarmChange{place, alarmSet(r.Uvarint())})
		next = place + 1
	}
	return c
}

// noteAlarms keeps the freshest word of a node's alarms apart from its sighting. A fresher
// sighting may lack them, since it came by name.
func (d *depot) noteAlarms(set alarmSet, heard time.Time) {
	if set != 0 && !heard.Before(d.alarmsHeard) {
		d.lastAlarms, d.alarmsHeard = set, heard
	}
}

// knownAlarms is nil unless the word of them is about as recent as that of the node itself.
func (d *depot) knownAlarms(horizon time.Duration) []api.AlarmCode {
	if d.heard.Sub(d.alarmsHeard) > horizon {
		return nil
	}
	return d.lastAlarms.codes()
}
