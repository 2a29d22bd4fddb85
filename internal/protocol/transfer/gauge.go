package transfer

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A node's uplink may be far thinner than it was told, or takes it for. If all its neighbours were served
// at once, most of that uplink would go on repeats, and its queue would be too long for any link to last.
//
// So while a node gives out a set that only it has, it follows each block with a ping, and the pongs show
// what the uplink delivers. Until that is ample, it keeps only a few seconds of such blocks on their way,
// and gives out no piece twice while it has first copies to give.

// gauge is what the uplink has lately been seen to deliver.
type gauge struct {
	// bytesPerSec may be half as much again as the truth, since blocks that were almost there count in full. The other is never more.
	bytesPerSec, sureBytesPerSec float64
	seenAt                       time.Time
	flights                      []*flight // oldest first
	// landedBytes have both left and arrived since countedFrom. That measures a steady stream of small frames.
	landedBytes int
	countedFrom time.Time
	// quickest is the least time that a flight has taken, and queueing a running average of what they take beyond it.
	quickest, queueing time.Duration
	fullUntil          time.Time
}

// flight is a block that has been let go, and is not known to have arrived.
type flight struct {
	set   *Set // if it is of a piece's first copy
	link  *link
	bytes int
	// aheadBytes is those of all the flights when it was let go, its own included.
	aheadBytes int
	at         time.Time
	// One that is ahead may be almost there. It surely counts only with all of its time, from since. Frames are judged by that alone.
	isFrame bool
	since   time.Time
	// overtaken means that a much later flight has landed, so it is its link that is slow, and not the uplink.
	overtaken bool
}

// provenBytesPerSec is what the uplink has lately been seen to deliver, or zero.
func (t *Transfer) provenBytesPerSec() float64 {
	if t.host.Now().Sub(t.gauge.seenAt) > proofLasts {
		return 0
	}
	return t.gauge.bytesPerSec
}

// UplinkIsAmple reports that the uplink has lately been seen to deliver enough for large writes to be streamed.
func (t *Transfer) UplinkIsAmple() bool { return t.provenBytesPerSec() >= ampleBytesPerSec }

// UplinkIsWide reports that it has lately been seen to deliver so much that streamed changes need not be timed.
// One that has been full is at its limit, so only the sure figure will do.
func (t *Transfer) UplinkIsWide() bool {
	hasBeenFull := t.host.Now().Before(t.gauge.fullUntil.Add(proofLasts))
	return t.provenBytesPerSec() >= wideBytesPerSec && (!hasBeenFull || t.gauge.sureBytesPerSec >= wideBytesPerSec)
}

// UplinkWasFull reports that flights have lately queued. What the uplink delivered is then about all that it can.
func (t *Transfer) UplinkWasFull() bool { return t.host.Now().Before(t.gauge.fullUntil) }

// Outlasts reports that so many bytes are known to need over d of the uplink.
func (t *Transfer) Outlasts(bytes float64, d time.Duration) bool {
	return t.UplinkWasFull() && bytes > t.provenBytesPerSec()*d.Seconds()
}

// mayClog is false for a set that goes to one peer only. That asks for nothing twice, and for no more than its link delivers.
func (s *Set) mayClog() bool {
	return (s.Clogs || len(s.firstSent)*s.PieceBytes > leastFlyingBytes) && len(s.members) > 1
}

func (s *Set) isRationed() bool {
	return s.mayClog() && (!s.t.UplinkIsAmple() || s.Clogs && (!s.t.UplinkIsWide() || s.t.UplinkWasFull()))
}

// isGauged reports whether a set's blocks are to be timed. They are until the uplink has shown itself wide, and before that proof runs out.
func (s *Set) isGauged() bool {
	return s.mayClog() && (s.Clogs || !s.t.UplinkIsWide() || s.t.proofIsOld())
}

func (t *Transfer) proofIsOld() bool { return t.host.Now().Sub(t.gauge.seenAt) > proofLasts/2 }

// TimeFrame has a frame that was just sent count like such a block, unless the uplink has lately shown itself wide.
func (t *Transfer) TimeFrame(id host.Link, topic host.Topic, bytes int) {
	if l := t.link(id); l != nil && (!t.UplinkIsWide() || t.proofIsOld()) {
		f := t.takeOff(nil, l, bytes, false)
		f.isFrame = true
		l.ping(topic, f)
		t.flush(l)
	}
}

// RoomInFlight is how many more bytes of such frames may be on their way, while the uplink is not known to be wide.
func (t *Transfer) RoomInFlight() int {
	room := t.MaxFlyingBytes()
	for _, f := range t.gauge.flights {
		if !f.overtaken {
			room -= f.bytes
		}
	}
	return room
}

// MaxFlyingBytes is how many bytes of such frames and blocks may be on their way in all.
func (t *Transfer) MaxFlyingBytes() int {
	return max(leastFlyingBytes, int(t.provenBytesPerSec()*flyingTime.Seconds()))
}

// ration says whether a block of a set that [Set.isRationed] may go now.
func (s *Set) ration(q *queued) Availability {
	t, now := s.t, s.t.host.Now()
	isRepeat := q.offset == 0 && q.piece.Index < len(s.firstSent) && !s.firstSent[q.piece.Index].IsZero()
	switch {
	case isRepeat && now.Sub(s.firstSent[q.piece.Index]) < proveWithin:
		return Later
	case isRepeat && (s.givenOut > 0 || now.Sub(s.givenAt) < holdBackFor) && !t.hasIdledSince(s.firstSent[q.piece.Index]):
		return Lacking
	case t.gauge.flyingBytes() >= t.MaxFlyingBytes():
		return Later
	}
	return Ready
}

// hasIdledSince reports that the uplink has had time to deliver what left at that moment, and has little else to do.
// If that has not arrived, it is its link that is slow, and the other neighbours should not wait to get it from there.
func (t *Transfer) hasIdledSince(sent time.Time) bool {
	return t.UplinkIsAmple() && t.host.Now().Sub(sent) > flyingTime && 2*t.gauge.flyingBytes() < t.MaxFlyingBytes()
}

func (g *gauge) flyingBytes() (bytes int) {
	for _, f := range g.flights {
		bytes += f.bytes
	}
	return bytes
}

func (t *Transfer) takeOff(s *Set, l *link, bytes int, isFirstCopy bool) *flight {
	f := &flight{link: l, bytes: bytes, aheadBytes: t.gauge.flyingBytes() + bytes, at: t.host.Now()}
	if g := &t.gauge; f.at.Sub(g.countedFrom) > longestFlight {
		g.landedBytes, g.countedFrom = 0, f.at
	}
	f.since = f.at
	if i := slices.IndexFunc(t.gauge.flights, func(other *flight) bool { return !other.overtaken }); i >= 0 {
		f.since = t.gauge.flights[i].at
	}
	if isFirstCopy {
		f.set = s
		s.givenOut++
	}
	t.gauge.flights = append(t.gauge.flights, f)
	return f
}

// land takes a flight's pong. It may have passed earlier flights on slower links, and those have shown nothing yet.
func (t *Transfer) land(f *flight) {
	g, now := &t.gauge, t.host.Now()
	at := slices.Index(g.flights, f)
	if at < 0 {
		return
	}
	delivered := f.aheadBytes
	for _, earlier := range g.flights[:at] {
		delivered -= earlier.bytes
		earlier.overtaken = earlier.overtaken || f.at.Sub(earlier.at) > overtakenAfter
	}
	over := func(bytes int, from time.Time) float64 {
		return float64(bytes) / max(now.Sub(from), shortestProof).Seconds()
	}
	sure := over(delivered, f.since)
	if !f.at.Before(g.countedFrom) {
		g.landedBytes += f.bytes
		sure = max(sure, over(g.landedBytes, g.countedFrom))
	}
	rate := sure
	if !f.isFrame {
		rate = max(sure, over(delivered, f.at))
	}
	g.sureBytesPerSec = max(min(g.sureBytesPerSec, t.provenBytesPerSec()), sure)
	if rate >= t.provenBytesPerSec() || rate >= ampleBytesPerSec && t.proofIsOld() {
		g.bytesPerSec, g.seenAt = rate, now
	}
	if !f.overtaken {
		g.noteTook(now.Sub(f.at), now)
	}
	t.endFlights(func(other *flight) bool { return other == f })
}

func (g *gauge) noteTook(took time.Duration, now time.Time) {
	if g.quickest == 0 || took < g.quickest {
		g.quickest = took
	}
	if g.queueing += (took - g.quickest - g.queueing) / 8; g.queueing > fullQueueing {
		g.fullUntil = now.Add(fullLasts)
	}
}

func (t *Transfer) endFlights(which func(*flight) bool) {
	t.gauge.flights = slices.DeleteFunc(t.gauge.flights, func(f *flight) bool {
		ends := which(f)
		if ends && f.set != nil {
			f.set.givenOut--
			f.set.givenAt = t.host.Now()
		}
		return ends
	})
}
