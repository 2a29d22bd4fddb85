package crdt

import (
	"math/bits"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// guard is a transaction that has entries in a document.
type guard struct {
	id      clock.Dot
	verdict Verdict
	judged  bool
	// settling says that it is a retry or discard.
	settling bool
	// lost is the entry in which a fold wrote down that it fell, counted from 1.
	lost int32
}

// guards lists a document's transactions. A key that depots compete for may have
// thousands, each with entries in several places, and every read visits them all. So this
// is a hash table that is sized for each document, and allocates nothing once it has grown.
type guards struct {
	list  []guard
	slots []int32 // positions in the list, from 1
}

func (g *guards) emptied() guards { return guards{g.list[:0], g.slots[:0]} }

// position finds a transaction, or adds it. There must never be more than most.
func (g *guards) position(id clock.Dot, most int) int32 {
	if len(g.slots) == 0 {
		g.slots = append(g.slots, make([]int32, 1<<bits.Len(uint(most+most/4)))...)
	}
	slot := g.slot(id)
	if *slot == 0 {
		g.list = append(g.list, guard{id: id})
		*slot = int32(len(g.list))
	}
	return *slot - 1
}

// find returns a transaction, or nil if it has no entries in the document.
func (g *guards) find(id clock.Dot) *guard {
	if len(g.slots) == 0 || *g.slot(id) == 0 {
		return nil
	}
	return &g.list[*g.slot(id)-1]
}

func (g *guards) slot(id clock.Dot) *int32 {
	const golden = 0x9e3779b97f4a7c15 // spreads consecutive numbers
	for at := (uint64(id.Writer)*golden + uint64(id.Seq)) * golden >> 32; ; at++ {
		slot := &g.slots[at&uint64(len(g.slots)-1)]
		if *slot == 0 || g.list[*slot-1].id == id {
			return slot
		}
	}
}

// applyVerdicts gives each guarded entry its transaction's verdict.
func (s *State) applyVerdicts() {
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation.Writer == 0; i++ {
		if e := &s.entries[i]; e.Kind == Lost && e.Tag == 0 {
			at := s.guards.position(clock.Dot{Writer: e.Writer, Seq: e.Incarnation.Seq}, 2*len(s.entries))
			s.guards.list[at].lost = int32(i + 1)
		}
	}
	for i := range s.entries {
		e := &s.entries[i]
		s.removes = s.removes || e.Kind == End || e.Kind == Removal
		s.respells = s.respells || e.Kind == Spelling && !isEpitaph(e) && !isEdition(e)
		s.hasEditions = s.hasEditions || isEdition(e)
		if !e.Guarded {
			continue
		}
		at := s.guards.position(e.txn(), 2*len(s.entries))
		g := &s.guards.list[at]
		if !g.judged {
			g.verdict, g.judged = s.verdictOf(g), true
		}
		g.settling = g.settling || e.Kind == Settle
		s.status[i].guard = at
		if g.verdict != Landed {
			s.status[i].verdict, s.status[i].mayFall = g.verdict, true
		}
		s.guarded = true
	}
}

// verdictOf prefers the verdict that a fold has left in the document.
func (s *State) verdictOf(g *guard) Verdict {
	if g.lost != 0 && s.outlook.Committed(g.id) {
		return Falls
	}
	return s.outlook.Verdict(g.id)
}

// mayYetStand reports whether entry i belongs to a transaction that has fallen, but not for good.
// An epoch may hold a transaction without having decided it.
func (s *State) mayYetStand(i int) bool {
	if s.status[i].verdict != Falls {
		return false
	}
	return s.guards.list[s.status[i].guard].lost == 0 || !s.outlook.Committed(s.entries[i].Dot())
}

// isSettling reports whether a transaction retries or discards one of the document's quarantine entries.
func (s *State) isSettling(txn clock.Dot) bool {
	g := s.guards.find(txn)
	return g != nil && g.settling
}
