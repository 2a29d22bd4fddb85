package fleet

import "time"

// These change how old the word is and what it costs. See journal 890.
const (
	tendEvery = 500 * time.Millisecond

	// A leaf wants an update every 45 s, so it is away after leafPatience. One that is a home
	// gives a sign of life every signEvery too, since its zones' clients need to know sooner.
	leafPatience, homePatience, signEvery = 55 * time.Second, 22 * time.Second, 15 * time.Second
	// A leaf tells of a change that has lasted for leafHold, and of its bill at most every leastBillGap.
	leafHold, leastBillGap = time.Second, 5 * time.Second
	// A bill is worth telling once it has moved by one part in billParts, and by leastBillBytes.
	billParts, leastBillBytes = 32, 8 << 10

	// A link carries at most linkBytesPerSec of rows, and none while it has more than busyBytes queued.
	linkBytesPerSec, busyBytes = 2000, 256 << 10
	// rowBytes is a typical row's size.
	rowBytes = 28
	// rowsPerSum makes a summary a fiftieth of the table.
	rowsPerSum = 8
	// steadyAfter is how long a node must have heard a majority, before others need its word of who has gone.
	steadyAfter = 20 * time.Second

	maxSites = 50_000
)

// pace has the timers for a fleet of so many sites.
type pace int

// gap is the time between frames on a link: 6 s with 600 sites, and 10 s from 1,000 on.
func (p pace) gap() time.Duration {
	return min(max(time.Duration(p)*10*time.Millisecond, tendEvery), 10*time.Second)
}

// hold is how long a change must have lasted. Most of those that an epoch brings are over by then.
func (p pace) hold() time.Duration { return 2*p.gap() - tendEvery }

// crossing is about the longest that a row takes to reach every node.
func (p pace) crossing() time.Duration { return 3*p.gap() + time.Second }

// bill is the least time between one site's rows, if only its bill has changed: an hour with 3,000 sites.
func (p pace) bill() time.Duration { return max(time.Duration(p)*1200*time.Millisecond, leastBillGap) }

func (p pace) sweep() time.Duration { return max(p.gap(), time.Second) }

func (p pace) save(isPressing bool) time.Duration {
	if isPressing {
		return 2 * p.gap()
	}
	return time.Minute + 30*p.gap()
}

func (p pace) rowsPerFrame() int { return int(p.gap().Seconds() * linkBytesPerSec / rowBytes) }

func (p pace) isWorthTelling(now, was *row) bool {
	since := now.at.sub(was.at)
	return now.Report.differsFrom(was.Report.after(since)) || since.Abs() >= p.bill() && now.billDiffersFrom(was.Report)
}

// wavering holds back a change until it has lasted.
type wavering struct{ since time.Time }

func (w *wavering) hasSettled(differs bool, now time.Time, hold time.Duration) bool {
	switch {
	case !differs:
	case w.since.IsZero():
		w.since = now
		return false
	case now.Sub(w.since) < hold:
		return false
	}
	w.since = time.Time{}
	return differs
}
