package relay

import (
	"slices"
	"time"
)

// A run may take minutes to cross its writer's thin uplink, and some neighbour may have had the first of its changes already.
// A node that only waited would trail that neighbour all the while, and might be stale for it. So it streams those beside the run.

// takesShortcut reports whether the writer is being streamed for that reason, and begins that if it is time.
func (in *receiver) takesShortcut(w *writerState, now time.Time) bool {
	i := slices.IndexFunc(w.runs, func(u *run) bool { return u.chosen && u.state == downloading && in.isWorthWaitingFor(u) })
	if i < 0 {
		return false
	}
	slow := w.runs[i]
	unfit := func(s *subscription) bool {
		return s.has >= slow.to || s.has > w.have+in.cfg.SmallGap || now.Sub(slow.chosenAt) <= s.peer.timeout()
	}
	if w.state == streaming && w.have < w.shortcutTo {
		return in.isAhead(w.source) && !unfit(w.source) && now.Sub(w.since) <= bulkTimeouts*w.source.peer.timeout()
	}
	// A neighbour that could not stream them is not asked for the same ones again.
	next := in.cheapest(w, now, func(s *subscription) bool { return unfit(s) || s.has <= w.shortcutTo })
	if next == nil {
		return false
	}
	w.shortcutTo = next.has
	in.subscribe(w, next, requestStream, now)
	return true
}
