package relay

import (
	"slices"
	"time"
)

// A run may take minutes to cross its writer's thin uplink, and some neighbour may have had the first of its changes already.
// A node that only waited would trail that neighbour all the while, and might be stale for it. So it streams those beside the run.

// shortcutRunBytes is half a minute of the thinnest uplink. Beside smaller runs, shortcuts slowed bursts: see journal 155.
const shortcutRunBytes = 256 << 10

// takesShortcut reports whether the writer is being streamed for that reason, and begins that if it is time.
func (in *receiver) takesShortcut(w *writerState, now time.Time) bool {
	i := slices.IndexFunc(w.runs, func(u *run) bool {
		return u.state == downloading && u.size > shortcutRunBytes && in.isWorthWaitingFor(u)
	})
	if i < 0 {
		return false
	}
	slow := w.runs[i]
	unfit := func(s *subscription) bool {
		// Word of a seeder's clock may be stuck behind the run itself.
		return s.has >= slow.to || slow.set.IsSeeder(s.peer.link) || s.has > w.have+in.cfg.SmallGap || now.Sub(slow.chosenAt) <= bulkTimeouts*s.peer.timeout()
	}
	if w.state == streaming && w.have < w.source.shortcutTo {
		return in.isAhead(w.source) && !unfit(w.source) && now.Sub(w.since) <= bulkTimeouts*w.source.peer.timeout()
	}
	// A neighbour that could not stream them is not asked for the same ones again.
	next := in.cheapest(w, now, func(s *subscription) bool { return unfit(s) || s.has <= s.shortcutTo })
	if next == nil {
		return false
	}
	next.shortcutTo = next.has
	in.subscribe(w, next, requestStream, now)
	return true
}
