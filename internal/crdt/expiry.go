package crdt

import "github.com/tidewater-freight/tideline/internal/base/wire"

// A document expires in two steps. Once a node's own clock passes the deadline, that
// node reads the document as absent, and changes nothing. Once an epoch's agreed time
// passes it, the fold deletes the document. So one wrong clock destroys no data.

// latestExpiry is the entry that sets the document's deadline, or nil.
func (s *State) latestExpiry() (latest *Entry) {
	for _, l := range s.roots {
		for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
			if e := &s.entries[i]; e.Kind == Expiry && s.isLive(i) && later(e, latest) {
				latest = e
			}
		}
	}
	return latest
}

// Expires is the document's deadline in Unix milliseconds, or zero if it has none.
func (s *State) Expires() int64 {
	if e := s.latestExpiry(); e != nil {
		return wire.NewReader(e.Value).Varint()
	}
	return 0
}

// At hides the document if its deadline is not after now. A write to it then ends
// the expired incarnation, and starts another.
func (s *State) At(now int64) *State {
	if deadline := s.Expires(); deadline != 0 && deadline <= now {
		s.expired, s.deadline = true, s.latestExpiry()
		s.leaves = s.leaves[:0]
	}
	return s
}

// outlives reports whether an entry of an expired document was written after the deadline.
// Its writer cannot have known of that deadline, so it is quarantined rather than expired.
func (s *State) outlives(e *Entry) bool {
	return s.expired && e.isWrite() && e.Time >= s.deadline.Deadline() && !covers(s.deadline.CausalContext, e.Dot())
}

// isWrite reports whether an entry puts something in its document.
func (e *Entry) isWrite() bool { return e.Kind.isContent() && e.Kind != Expiry || e.Kind == Shard }

// setExpiry gives the document a deadline, or with zero takes it away.
func (ed *editor) setExpiry(deadline int64) {
	ttl := max(deadline-ed.by.Time, 0) // a retry needs it, and the entry's Time may be raised
	e := Entry{Incarnation: ed.into, Kind: Expiry, Value: string(wire.AppendVarint(wire.AppendVarint(nil, deadline), ttl)), Time: ed.by.Time}
	if seen := ed.latestExpiry(); seen != nil {
		e.Time = max(e.Time, seen.Time+1)
	}
	// A faster clock may have written what we see. That must not pass for a write after the deadline.
	for i := 0; i < len(ed.entries) && deadline != 0; i++ {
		if seen := &ed.entries[i]; seen.Time >= deadline && seen.isWrite() && ed.inForce(i) {
			e.CausalContext = raise(e.CausalContext, seen.Dot())
		}
	}
	ed.emit(e)
}

// ttlOf is the time to live that an Expiry entry's writer asked for, or zero.
func ttlOf(e *Entry) int64 {
	r := wire.NewReader(e.Value)
	r.Varint() // the deadline
	return r.Varint()
}

// Deadline is the time in an [Expiry] entry. It is zero for any other entry, and for one that takes a deadline away.
func (e *Entry) Deadline() int64 {
	if e.Kind != Expiry {
		return 0
	}
	return wire.NewReader(e.Value).Varint()
}
