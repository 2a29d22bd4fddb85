package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	// delayUnit is the grain of distances and prices on the wire.
	delayUnit = 20 * time.Millisecond
	maxDelay  = time.Minute
)

func delayOf(units uint64) time.Duration {
	return time.Duration(min(units, uint64(maxDelay/delayUnit))) * delayUnit
}

func unitsOf(d time.Duration) uint64 { return uint64((min(d, maxDelay) + delayUnit/2) / delayUnit) }

// millis is the time in milliseconds, and never zero.
func (r *Relay) millis(now time.Time) uint64 { return uint64(now.Sub(r.born).Milliseconds()) + 1 }

// sendReport tells a neighbour on another epoch only what it was asked for, or
// no longer is. It can then resume at the right place the moment that it swaps.
func (r *Relay) sendReport(p *peer, now time.Time) {
	inStep := r.inStep(p)
	if p.epoch.Number < r.epoch.Number && !p.greeted {
		r.mentionShortGaps(p)
	}
	p.greeted = true
	clockMoved := p.toldAdvances != r.advances && !now.Before(p.clockDueAt)
	if clockMoved && !p.hasPacket { // under load it is not worth a packet of its own
		clockMoved = now.Sub(p.clockDueAt) >= 2*r.transfer.Uplink.Hold(p.bestTrip)
	}
	clockDue := inStep && (p.owesClock || clockMoved)
	newsDue := len(p.pending) > 0 &&
		(p.hasPacket || now.Sub(p.reportedAt) >= r.transfer.Uplink.NewsGap(len(r.peers)) || slices.ContainsFunc(p.pending, (*subscription).hasVerb))
	if !clockDue && !p.owesEcho && !p.owesWarning && !newsDue || r.host.Queued(p.link) > maxReportQueue {
		return
	}
	out := &r.report
	*out = report{afresh: inStep && p.owesClock, items: out.items[:0]}
	if out.afresh {
		r.startAfresh(p)
	}
	if clockDue {
		r.mentionClock(p, out.afresh, now)
	}
	named := p.names
	count := min(len(p.pending), maxReportItems)
	for _, s := range p.pending[:count] {
		out.items = append(out.items, s.takeItem())
	}
	p.pending = p.pending[count:]
	out.whole = inStep && len(p.pending) == 0 && p.toldAdvances == r.advances
	out.sent = r.millis(now)
	out.echo = p.unechoed
	out.held = uint64(now.Sub(p.unechoedAt).Milliseconds())
	out.price = unitsOf(r.transfer.Uplink.Price())
	if p.owesWarning {
		out.warning = p.asked
	}
	p.owesEcho, p.owesWarning = false, false
	p.unechoed = 0

	// Offers of runs go first, so that the neighbour does not ask for what is on offer.
	r.notePacket(p)
	p.reportedAt = now
	body := out.append(r.newFrame(frameReport), named)
	r.transfer.Uplink.NoteLive(len(body))
	r.stats.ReportBytesOut += uint64(len(body))
	r.send(p, body)
}

func (s *subscription) hasVerb() bool { return s.owesRequest || s.notice != noticeNone }

// startAfresh forgets what a neighbour has been told, now that the two are on one epoch.
func (r *Relay) startAfresh(p *peer) {
	p.names = 0
	p.owesClock = false
	for _, w := range r.writers {
		s := w.on(p)
		s.number = 0
		s.told = 0
		s.toldDistance = 0
	}
	for _, u := range r.runs.all {
		u.offer(p)
	}
}

// mentionClock adds every writer that has moved since p was told, and lies beyond the cut.
func (r *Relay) mentionClock(p *peer, afresh bool, now time.Time) {
	for _, w := range r.writers {
		if !afresh && w.movedAt <= p.toldAdvances {
			continue
		}
		if s := w.on(p); w.have > s.told && (s.told > 0 || w.have > r.cut[w.id]) {
			s.mention()
		}
	}
	gap := min(max(time.Duration(len(p.pending))*clockGapPerWriter, minClockGap, p.bestTrip/2, holdsPerClock*r.transfer.Uplink.Hold(p.bestTrip)), maxClockGap)
	// The jitter keeps links out of phase, so a stall is seen by one of them soon.
	jitter := time.Duration(r.host.Rand().Int64N(int64(gap / 2)))
	p.clockDueAt = now.Add(gap*3/4 + jitter)
	p.toldAdvances = r.advances
}

// mentionShortGaps tells a new neighbour, while it fetches this epoch, what it can stream afterwards. It can
// then ask as it swaps, a round trip sooner. Long gaps are left out, as it should hear of the runs on offer first.
func (r *Relay) mentionShortGaps(p *peer) {
	for _, w := range r.writers {
		if cut := r.cut[w.id]; w.have > cut && !r.isLongGap(w, cut) {
			w.on(p).mention()
		}
	}
}

// takeItem returns all that the neighbour is owed about the writer, and counts it as told.
func (s *subscription) takeItem() item {
	w := s.writer
	if s.number == 0 {
		s.peer.names++
		s.number = s.peer.names
	}
	distance := unitsOf(w.distance)
	it := item{
		number: s.number, writer: w.id, notice: s.notice,
		seqGain: uint64(w.have - s.told), distanceGain: distance - s.toldDistance,
	}
	if s.owesRequest && w.source == s {
		it.request = w.request
	} else if s.owesRequest {
		it.request = requestStop
	}
	s.told = w.have
	s.toldDistance = distance
	s.owesRequest = false
	s.notice = noticeNone
	s.isPending = false
	return it
}

// receiveReport heeds a report whatever its epoch: it carries no changes, and
// what it says of the sender's clock and wishes stays true across a swap.
func (r *Relay) receiveReport(p *peer, epochNumber uint64, in *wire.Reader) error {
	got := &r.report
	if err := got.read(in, len(p.theirNames)); err != nil {
		return err
	}
	now := r.host.Now()
	if got.echo != 0 {
		// Clocks that drift or stood still can make a short trip come out negative.
		trip := int64(r.millis(now) - got.echo - got.held)
		p.measure(time.Duration(min(max(trip, 0), maxRoundTrip.Milliseconds())) * time.Millisecond)
	}
	p.unechoed = got.sent
	p.unechoedAt = now
	p.price = delayOf(got.price)
	if got.afresh {
		p.forgetClock()
	}
	for _, it := range got.items {
		if it.number > len(p.theirNames) {
			p.theirNames = append(p.theirNames, r.writer(it.writer).on(p))
		}
		s := p.theirNames[it.number-1]
		s.isNamed = true
		s.has += clock.Seq(it.seqGain)
		s.distance = delayOf(unitsOf(s.distance) + it.distanceGain)
		r.out.heed(s, it.request)
		r.in.heed(s, it.notice, now)
		r.in.consider(s, now)
	}
	if got.warning.of > 0 {
		r.out.packAhead(p, got.warning)
	}
	if got.whole && p.clockEpoch == 0 {
		p.clockEpoch = epochNumber
		for _, s := range p.theirNames {
			s.hadFirst = s.has
		}
	}
	return nil
}

func (p *peer) forgetClock() {
	for _, s := range p.theirNames {
		s.has = 0
		s.hadFirst = 0
		s.distance = 0
		s.isNamed = false
	}
	p.theirNames = nil
	p.clockEpoch = 0
	p.owesEcho = true
}
