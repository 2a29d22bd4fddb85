package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// receiver is the half of the relay that brings changes in.
type receiver struct {
	*shared
	// behind lists the writers of which some neighbour may have more.
	behind    []*writerState
	inbox     inbox
	unpacker  unpacker
	crowd     crowd
	cargo     cargo
	remainder remainder
	// abandoned has the runs that were bad or never ended, and until when that counts.
	abandoned map[runName]time.Time
	remnants  []*remnant // oldest first
	// chosenBytes is the size of the chosen runs that have yet to come, as of the last tick or since.
	chosenBytes int
	busy        bool   // the store may take no runs, as of the last tick
	batches     uint64 // counts those received

	// Nothing is asked for before askAfter, because the store refused changes.
	askAfter time.Time
	refusals int
}

// receiveState is how this node is getting one writer's changes.
//
//	idle ──▶ streaming ──▶ awaitingRun ──▶ backfilling ──▶ unpacking ──▶ streaming
//
// That is the way across a long gap. A writer goes straight to backfilling if a
// neighbour already offers a run, and back to idle whenever its source fails.
type receiveState uint8

const (
	idle        receiveState = iota // nobody has been asked
	streaming                       // the source sends each change as it comes
	awaitingRun                     // the source is packing a run
	backfilling                     // a run is on offer, or on its way in
	unpacking                       // a run has come, and waits to be applied
)

func (s receiveState) String() string {
	return [...]string{"idle", "streaming", "awaiting a run", "backfilling", "unpacking"}[s]
}

// reception is the receiver's part of a [writerState].
type reception struct {
	// Only the become methods change these four.
	state receiveState
	// source is the neighbour that was asked. Invariant: it is set exactly while streaming or awaitingRun.
	source  *subscription
	request request
	since   time.Time

	// former is the working source that was given up for this cheaper one, if any.
	former *subscription
	// goal ends the gap that the source was asked to close, if that was not small.
	goal clock.Seq
	// distance estimates how long the writer's changes take to come here.
	distance time.Duration
	// reaskedIn is the last epoch whose arrival made this node drop the source's frames.
	reaskedIn uint64

	// These three count from the last change that came. Lapses are subscriptions that the
	// tail could not serve, and timeouts are long waits. Damaged says that bad data came.
	lapses, timeouts int
	damaged          bool

	// wanted is what some neighbour was known to have at wantedAt. It moves only
	// once it is reached, so its age shows a slow source as well as a dead one.
	wanted      clock.Seq
	wantedAt    time.Time
	reviewedAt  time.Time
	isBehind    bool // listed in receiver.behind
	awaitsOffer bool // listed in crowd.waiting

	// incoming is what the clock will be if the batch with this number is applied.
	incoming clock.Seq
	batch    uint64
}

// becomeIdle tells the source, if there is one, to stop.
func (w *writerState) becomeIdle() {
	if w.source != nil {
		w.source.sendRequest()
	}
	w.state = idle
	w.source = nil
	w.former = nil
}

func (w *writerState) becomeStreaming(source *subscription, r request, now time.Time) {
	w.becomeIdle()
	w.state = streaming
	w.source = source
	w.request = r
	w.since = now
	w.distance = source.distance + source.peer.hop()
	source.sendRequest()
}

func (w *writerState) becomeAwaitingRun(now time.Time) {
	w.state = awaitingRun
	w.since = now
}

func (w *writerState) becomeBackfilling(now time.Time) {
	w.becomeIdle()
	w.state = backfilling
	w.since = now
}

func (w *writerState) becomeUnpacking() {
	w.becomeIdle()
	w.state = unpacking
}

// sendRequest has the next report say what this node now wants of the neighbour.
func (s *subscription) sendRequest() {
	s.owesRequest = true
	s.mention()
}

// noteProgress is called when changes of the writer have been applied.
func (w *writerState) noteProgress() {
	w.lapses = 0
	w.timeouts = 0
	w.damaged = false
}

// takeBatch decodes and applies one. An error means that its link must be closed.
func (in *receiver) takeBatch(a arrival) error {
	p, epochNumber, batch := a.from, a.epochNumber, a.body
	spans, err := p.decoder.Decode(batch)
	if err == nil {
		// Either end may have swapped while the frame was on its way.
		if epochNumber != in.epoch.Number || !a.inStep {
			in.setAside(p, epochNumber, spans)
			return nil
		}
		if len(p.overtaken) > 0 {
			spans = append(p.takeOvertaken(), spans...)
		}
		useful := in.useful(spans)
		in.stats.WastedSpanBytes += uint64(len(batch) * (len(spans) - len(useful)) / max(len(spans), 1))
		err = in.applyBatch(p, useful)
	}
	if err != nil {
		in.blame(p, err)
	}
	return err
}

func (in *receiver) blame(p *peer, err error) {
	in.transfer.Suspects.Blame(p.depot, err)
	for _, w := range in.writers {
		w.damaged = w.damaged || w.source != nil && w.source.peer == p
	}
}

// setAside keeps spans that this node's swap has overtaken, until their sender has swapped too. It would
// then send the very same ones, and on a thin link a second copy holds up all its later changes for seconds.
func (in *receiver) setAside(p *peer, epochNumber uint64, spans []crdt.Span) {
	bytes := p.overtakenBytes
	for _, span := range spans {
		bytes += codec.Size(span)
	}
	if epochNumber >= in.epoch.Number || bytes > maxOvertakenBytes {
		in.askAgain(p, spans)
		return
	}
	p.overtaken, p.overtakenBytes = append(p.overtaken, spans...), bytes
}

func (p *peer) takeOvertaken() []crdt.Span {
	spans := p.overtaken
	p.overtaken, p.overtakenBytes = nil, 0
	return spans
}

// applyOvertaken applies what was set aside from the neighbours that are in step again.
func (in *receiver) applyOvertaken() {
	for _, p := range in.peers {
		if len(p.overtaken) == 0 || !in.inStep(p) {
			continue
		}
		if err := in.applyBatch(p, in.useful(p.takeOvertaken())); err != nil {
			in.blame(p, err)
			in.host.Close(p.link)
		}
	}
}

// askAgain rewinds the source of spans that had to be dropped, as its cursor has moved past them.
func (in *receiver) askAgain(p *peer, spans []crdt.Span) {
	for _, span := range spans {
		w := in.byWriter[span.Writer]
		fromSource := w != nil && w.source != nil && w.source.peer == p
		// Once is enough: the sender hears of the swap before the request.
		if fromSource && w.reaskedIn != in.epoch.Number {
			w.reaskedIn = in.epoch.Number
			w.source.sendRequest()
		}
	}
}

// useful keeps, in place, the spans that extend the clock. One that leaves a gap was
// sent before its sender heard that it was asked again, and will come a second time.
func (in *receiver) useful(spans []crdt.Span) []crdt.Span {
	in.batches++
	var w *writerState
	kept := spans[:0]
	for _, span := range spans {
		if w == nil || w.id != span.Writer {
			w = in.byWriter[span.Writer]
		}
		if w == nil {
			continue
		}
		if w.batch != in.batches {
			w.batch = in.batches
			w.incoming = w.have
		}
		if span.From <= w.incoming && w.incoming < span.To {
			kept = append(kept, span)
			w.incoming = span.To
		}
	}
	in.stats.WastedSpans += uint64(len(spans) - len(kept))
	return kept
}

func (in *receiver) applyBatch(p *peer, spans []crdt.Span) error {
	if len(spans) == 0 {
		return nil
	}
	taken, err := in.apply(spans)
	if err != nil {
		return err
	}
	isLate := in.host.Now().Sub(p.resumedAt) < host.TickEvery
	var w *writerState
	for _, span := range spans {
		if w == nil || w.id != span.Writer {
			w = in.byWriter[span.Writer]
		}
		switch {
		case taken:
			if isLate {
				w.hurryUpTo = max(w.hurryUpTo, span.To)
			}
			in.extend(w, span)
			w.noteProgress()
		case w.source != nil && w.source.peer == p: // its cursor has moved past them
			w.becomeIdle()
		}
	}
	return nil
}

// apply gives the store spans that extend its clock. If the store cannot take them
// now, asking pauses. An error means that the spans are bad.
func (in *receiver) apply(spans []crdt.Span) (taken bool, err error) {
	err = in.store.Apply(spans)
	if err == nil {
		in.refusals = 0
		in.stats.SpansIn += uint64(len(spans))
		return true, nil
	}
	if errors.Is(err, wire.ErrMalformed) {
		return false, fmt.Errorf("apply a neighbour's changes: %w", err)
	}
	if now := in.host.Now(); !now.Before(in.askAfter) {
		if in.refusals == 0 {
			in.cfg.Log.Warn("cannot store neighbours' changes; will ask for them again", "error", err)
		}
		in.askAfter = now.Add(min(firstRefusalPause<<min(in.refusals, 16), longestRefusalPause))
		in.refusals++
	}
	return false, nil
}
