package relay

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
)

// verb is a request to a source, or a source's notice to one who asked.
type verb uint8

const (
	verbNone verb = iota
	verbStop
	verbFollow
	verbFetch
	// verbLapsed ends a following: what comes next must be fetched.
	verbLapsed
	// verbDone turns a fetch into a following: the gap has been sent.
	verbDone
)

// An item's verbs are one byte: a request, a notice, and three flags.
const (
	requestMask, noticeMask = 3, 7
	// flagPromise says that the end of a run that is coming follows the item's seq.
	flagPromise = 1 << 2
	noticeShift = 4
	// flagWithheld says that a count of withheld changes follows the item's seq.
	flagWithheld = 1 << 3
	// flagUnread says that a fetch would have to wait for a scan.
	flagUnread = 1 << 7
)

const (
	// A clock is reported less often the more of it moves, so that a link's
	// control traffic stays level as the swarm grows; and at most twice in a round trip,
	// since nothing can be done about it any faster.
	clockGapPerWriter = 2 * time.Millisecond
	minClockGap       = 100 * time.Millisecond
	maxClockGap       = 2 * time.Second
	// pulseEvery tells a neighbour that its fetches are waiting, not lost.
	pulseEvery = 250 * time.Millisecond

	// delayUnit is the grain of distances and prices on the wire.
	delayUnit = 20 * time.Millisecond
	maxDelay  = time.Minute

	// maxReportItems keeps a report within a frame; the rest go in the next.
	maxReportItems  = 16 << 10
	maxReportColumn = 32 * maxReportItems
	// maxNames bounds the writers that a neighbour may name in one epoch.
	maxNames = 1 << 18
	// maxReportQueue is the queue at which even reports wait for a stuck link.
	maxReportQueue = 1 << 20
)

// A report's flags.
const (
	// flagAfresh voids all earlier numbers and clocks, and asks for an echo.
	flagAfresh = 1 << iota
	// flagWhole says that all of the clock, as it stands, has now been sent.
	flagWhole
)

// The columns of a report, which has one item for each stream that it mentions.
const (
	colNames = iota
	colSeqs
	colDistances
	colVerbs
	reportColumns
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
	clockDue := inStep && (p.owesClock || p.toldNews != r.news && !now.Before(p.clockDueAt))
	pulseDue := inStep && len(p.fetches) > 0 && now.Sub(p.reportedAt) >= max(pulseEvery, p.bestTrip/2)
	if !clockDue && !pulseDue && !p.owesEcho && len(p.pending) == 0 || r.host.Queued(p.link) > maxReportQueue {
		return
	}
	var flags byte
	if p.owesClock && inStep {
		flags, p.names, p.owesClock = flagAfresh, 0, false
		for _, s := range r.streams {
			t := s.tie(p)
			t.number, t.told, t.toldWithheld, t.toldDistance = 0, 0, 0, 0
		}
	}
	if clockDue {
		r.mentionClock(p, now)
	}
	items := p.pending[:min(len(p.pending), maxReportItems)]
	if p.pending = p.pending[len(items):]; len(p.pending) == 0 && inStep && p.toldNews == r.news {
		flags |= flagWhole
	}

	b := append(r.newFrame(frameReport), flags)
	b = wire.AppendUvarint(wire.AppendUvarint(b, r.millis(now)), p.unechoed)
	if p.unechoed != 0 {
		b = wire.AppendUvarint(b, uint64(now.Sub(p.unechoedAt).Milliseconds()))
	}
	b = wire.AppendUvarint(wire.AppendUvarint(b, unitsOf(r.uplink.price())), uint64(r.line()))
	for _, column := range r.itemColumns(p, items) {
		b = codec.AppendColumn(b, column)
	}
	p.owesEcho, p.unechoed, p.reportedAt = false, 0, now
	r.uplink.live.add(len(b))
	r.send(p, b)
}

// mentionClock adds every stream that has moved since p was told, and lies beyond the cut.
func (r *Relay) mentionClock(p *peer, now time.Time) {
	for _, s := range r.streams {
		if t := s.tie(p); s.have > t.told && (t.told > 0 || s.have > r.cut[s.writer]) || t.toldWithheld > 0 && t.toldWithheld != r.withheld(s) {
			t.mention()
		}
	}
	gap := min(max(time.Duration(len(p.pending))*clockGapPerWriter, minClockGap, p.bestTrip/2), maxClockGap)
	// The jitter keeps links out of phase, so a stall is seen by one of them soon.
	p.toldNews, p.clockDueAt = r.news, now.Add(gap*3/4+time.Duration(r.host.Rand().Int64N(int64(gap/2))))
}

// withheld counts the stream's last changes that the store has taken, and does not show.
func (r *Relay) withheld(s *stream) clock.Seq {
	if shown, ok := r.store.Withheld(s.writer); ok {
		return s.have - min(s.have, shown)
	}
	return 0
}

func (r *Relay) itemColumns(p *peer, items []*tie) (cols [reportColumns][]byte) {
	previous := 0
	for _, t := range items {
		s, isNew := t.stream, t.number == 0
		if isNew {
			p.names++
			t.number = p.names
		}
		cols[colNames] = wire.AppendVarint(cols[colNames], int64(t.number-previous))
		if isNew {
			cols[colNames] = wire.AppendUint64(cols[colNames], uint64(s.writer))
		}
		distance := unitsOf(s.distance)
		cols[colSeqs] = wire.AppendUvarint(cols[colSeqs], uint64(s.have-t.told)) // wraps after a Reset
		cols[colDistances] = wire.AppendVarint(cols[colDistances], int64(distance-t.toldDistance))
		verbs := t.notice<<noticeShift | t.takeRequest()
		if t.toldWithheld = r.withheld(s); t.toldWithheld > 0 {
			verbs |= flagWithheld
			cols[colSeqs] = wire.AppendUvarint(cols[colSeqs], uint64(t.toldWithheld))
		}
		if t.toldPromise = s.coming != nil; t.toldPromise {
			verbs |= flagPromise
			cols[colSeqs] = wire.AppendUvarint(cols[colSeqs], uint64(s.coming.to-s.have))
		}
		if t.toldUnread = r.unread(t); t.toldUnread {
			verbs |= flagUnread
		}
		cols[colVerbs] = append(cols[colVerbs], byte(verbs))
		previous, t.told, t.toldDistance = t.number, s.have, distance
		t.notice, t.isPending = verbNone, false
	}
	return cols
}

func (t *tie) takeRequest() verb {
	if !t.owesRequest {
		return verbNone
	}
	t.owesRequest = false
	switch s := t.stream; {
	case s.source != t:
		return verbStop
	case s.fetching:
		return verbFetch
	}
	return verbFollow
}

// receiveReport heeds a report whatever its epoch: it carries no changes, and
// what it says of the sender's clock and wishes stays true across a swap.
func (r *Relay) receiveReport(p *peer, epochNumber uint64, in *wire.Reader) error {
	now := r.host.Now()
	flags, sent, echo := in.Byte(), in.Uvarint(), in.Uvarint()
	if echo != 0 {
		// Clocks that drift or stood still can make a short trip come out negative.
		trip := int64(r.millis(now) - echo - in.Uvarint())
		p.measure(time.Duration(min(max(trip, 0), maxRoundTrip.Milliseconds())) * time.Millisecond)
	}
	p.unechoed, p.unechoedAt, p.price, p.line = sent, now, delayOf(in.Uvarint()), in.Uvarint()
	var cols [reportColumns]wire.Reader
	for i := range cols {
		cols[i] = *wire.NewReader(codec.ReadColumn(in, maxReportColumn))
	}
	if flags&flagAfresh != 0 {
		for _, t := range p.theirNames {
			t.has, t.promised, t.withheld, t.hadFirst, t.lastShown, t.distance, t.isNamed = 0, 0, 0, 0, 0, 0, false
		}
		p.theirNames, p.clockEpoch, p.owesEcho = nil, 0, true
	}
	if in.Done() != nil || !r.receiveItems(p, &cols, now) {
		return fmt.Errorf("read a neighbour's clock: %w", wire.ErrMalformed)
	}
	if flags&flagWhole != 0 {
		p.noteWholeClock(epochNumber)
	}
	return nil
}

func (p *peer) noteWholeClock(epochNumber uint64) {
	for _, t := range p.theirNames {
		if t.lastShown = t.shown(); p.clockEpoch == 0 {
			t.hadFirst = t.has
		}
	}
	p.clockEpoch = cmp.Or(p.clockEpoch, epochNumber)
}

func (r *Relay) receiveItems(p *peer, cols *[reportColumns]wire.Reader, now time.Time) (ok bool) {
	names, number := &cols[colNames], int64(0)
	for cols[colVerbs].Len() > 0 {
		number += names.Varint()
		if number == int64(len(p.theirNames)+1) && number <= maxNames && names.Len() >= 8 {
			t := r.stream(clock.WriterID(names.Uint64())).tie(p)
			t.isNamed, p.theirNames = true, append(p.theirNames, t)
		}
		if number < 1 || number > int64(len(p.theirNames)) {
			return false
		}
		t, verbs := p.theirNames[number-1], verb(cols[colVerbs].Byte())
		t.has += clock.Seq(cols[colSeqs].Uvarint())
		if t.withheld, t.unread = 0, verbs&flagUnread != 0; verbs&flagWithheld != 0 {
			t.withheld = clock.Seq(cols[colSeqs].Uvarint())
		}
		if t.promised = 0; verbs&flagPromise != 0 {
			t.promised = t.has + clock.Seq(cols[colSeqs].Uvarint())
		}
		t.distance = delayOf(unitsOf(t.distance) + uint64(cols[colDistances].Varint()))
		if !r.heedRequest(t, verbs&requestMask) || !t.heedNotice(verbs>>noticeShift&noticeMask, now) {
			return false
		}
		r.consider(t, now)
	}
	for i := range cols {
		if cols[i].Done() != nil {
			return false
		}
	}
	return true
}
