package crdt

// A deadline is a time of day, so it comes too soon if that time leaps ahead. Its writer puts it off: see deadline_postpone.go.
// But that depot may be away, and after a reboot nobody may know whether there was a leap. So a reader goes by a *grace*
// meanwhile: time that may never have passed counts against no time to live. It is one node's own, and no fold or verdict goes by it.

// Leap is a jump in a node's time of day, in milliseconds. By is negative if it went back.
type Leap struct{ From, By int64 }

// Grace is a node's leaps, the oldest first.
type Grace []Leap

const (
	// leapSlack is how long after From a leap may really have come. The time is noted only now and then before a crash.
	leapSlack = 30_000
	// sameLeapWithin is how far two depots may differ on the length of one.
	sameLeapWithin = 2000
)

// End is when an entry's deadline has surely passed, or zero if it has none. One that has been put off for those leaps gains nothing more.
func (g Grace) End(e *Entry) int64 {
	deadline := e.Deadline()
	if deadline == 0 || len(g) == 0 {
		return deadline
	}
	end, wasSet := min(deadline, e.Time+lifetimeOf(e).ttl), false
	for _, leap := range g {
		if wasSet = wasSet || e.Time <= leap.From+min(max(leap.By/2, 0), leapSlack); wasSet && end > leap.From {
			end += leap.By
		}
	}
	if end-deadline <= sameLeapWithin {
		return deadline
	}
	return end
}

// ExpiresWith is [State.Expires] for a reader with a grace.
func (s *State) ExpiresWith(g Grace) int64 {
	if e := s.latestExpiry(); e != nil {
		return g.End(e)
	}
	return 0
}

// ExpiredBy is the Expiry for which [State.At] has hidden the document, or nil.
func (s *State) ExpiredBy() *Entry {
	if !s.expired {
		return nil
	}
	return s.latestExpiry()
}
