package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// After the store refuses changes, asking pauses for a time that doubles.
	firstRefusalPause = 100 * time.Millisecond
	maxRefusalDoubles = 6
)

// receiveSpans applies a batch at once. Senders batch when there is load, so
// the store gets large batches exactly when that matters.
func (r *Relay) receiveSpans(p *peer, current bool, batch string) error {
	spans, err := p.decoder.Decode(batch)
	if err != nil {
		return err
	}
	if current {
		spans = r.parkLater(spans)
	}
	return r.takeSpans(p, current, spans)
}

func (r *Relay) takeSpans(p *peer, current bool, spans []crdt.Span) error {
	taken, err := r.apply(p, current, spans)
	var s *stream
	for _, span := range taken {
		if s == nil || s.writer != span.Writer {
			s = r.stream(span.Writer)
		}
		r.extend(s, span)
	}
	return err
}

func (r *Relay) receiveChunk(p *peer, current bool, in *wire.Reader) error {
	writer, size, offset := clock.WriterID(in.Uint64()), in.Uvarint(), in.Uvarint()
	var from, to clock.Seq
	if offset == 0 {
		from, to = clock.Seq(in.Uvarint()), clock.Seq(in.Uvarint())
	}
	if in.Err() == nil && offset == 0 && size == uint64(in.Len()) {
		return r.receiveRun(p, current, writer, []byte(in.Rest()))
	}
	if offset == 0 {
		p.coming.withdraw()
		p.arriving, p.arrivingSize, p.arrivingFrom, p.coming = nil, size, writer, nil
	}
	if in.Err() != nil || size > codec.MaxRunBytes || size != p.arrivingSize || offset != uint64(len(p.arriving)) || offset+uint64(in.Len()) > size {
		return fmt.Errorf("read part of a run: %w", wire.ErrMalformed)
	}
	switch p.arriving = append(p.arriving, in.Rest()...); {
	case !current:
		p.coming.withdraw()
	case offset == 0:
		r.promise(p, from, to)
	case p.coming != nil:
		p.coming.packed, p.coming.lacking = p.arriving, int(size)-len(p.arriving)
	}
	if uint64(len(p.arriving)) < size {
		return nil
	}
	packed := p.arriving
	p.arriving, p.arrivingSize, p.coming = nil, 0, nil
	return r.receiveRun(p, current, writer, packed)
}

func (r *Relay) receiveRun(p *peer, current bool, writer clock.WriterID, packed []byte) error {
	if current && r.park(p, r.byWriter[writer], packed) {
		return nil
	}
	err := r.takeRun(p, current, unpack(packed), packed)
	if s := r.byWriter[writer]; err != nil && s != nil {
		r.rejectRun(p, s, err)
		return nil
	}
	return err
}

// rejectRun handles a run that could not be read. A neighbour that only passed
// it on as it came had not read it either, and is not to blame.
func (r *Relay) rejectRun(p *peer, s *stream, err error) {
	if s.tie(p).has > s.have {
		r.suspects.Blame(p.name, fmt.Errorf("changes of writer %s: %w", s.writer, err))
	}
	s.leave()
	s.brokePromise = true
	s.lapsed = true
}

func (r *Relay) takeRun(p *peer, current bool, u *unpacked, packed []byte) error {
	if u.err != nil {
		return u.err
	}
	span := u.Span
	r.stats.RunsIn++
	if taken, err := r.apply(p, current, []crdt.Span{span}); len(taken) == 0 {
		r.stats.WastedRunBytes += uint64(len(packed))
		return err
	}
	s := r.stream(span.Writer)
	r.tail.addRun(&run{stream: s, from: span.From, to: span.To, packed: packed})
	if s.source != nil && s.source.peer == p {
		s.fedAt = r.host.Now()
	} else if s.fetching { // a former source had sent it already, so the present one need not
		s.source.request()
	}
	r.advance(s, span.To)
	r.announce(s)
	return nil
}

// apply gives the store the spans that extend its clock, and returns those that
// it took. Whenever useful spans are dropped, their sender's cursor has moved
// past them, so it is asked again or left.
func (r *Relay) apply(p *peer, current bool, spans []crdt.Span) (taken []crdt.Span, err error) {
	if !current {
		for _, span := range spans {
			if s := r.byWriter[span.Writer]; s != nil && s.source != nil && s.source.peer == p && s.reaskedIn != r.epoch.Number {
				// Once is enough: the sender hears of the swap before the request.
				s.reaskedIn = r.epoch.Number
				s.source.request()
			}
		}
		return nil, nil
	}
	if taken = r.useful(spans); len(taken) == 0 {
		return nil, nil
	}
	switch err := r.store.Apply(taken); {
	case err == nil:
		r.refusals = 0
		r.stats.SpansIn += uint64(len(taken))
		return taken, nil
	case errors.Is(err, wire.ErrMalformed):
		return nil, fmt.Errorf("apply a neighbour's changes: %w", err)
	default:
		r.backOff(taken, err)
		return nil, nil
	}
}

// useful filters spans in place. One that leaves a gap was sent before its
// sender heard that it was asked again, and will come a second time.
func (r *Relay) useful(spans []crdt.Span) []crdt.Span {
	var s *stream
	r.batches++
	kept := spans[:0]
	for _, span := range spans {
		if s == nil || s.writer != span.Writer {
			if s = r.byWriter[span.Writer]; s == nil {
				continue
			}
			if s.batch != r.batches {
				s.batch, s.incoming = r.batches, s.have
			}
		}
		if span.From <= s.incoming && s.incoming < span.To {
			kept, s.incoming = append(kept, span), span.To
		}
	}
	r.stats.WastedSpans += uint64(len(spans) - len(kept))
	return kept
}

// backOff stops the streams that the store refused, for a while.
func (r *Relay) backOff(refused []crdt.Span, err error) {
	for _, span := range refused {
		r.stream(span.Writer).leave()
	}
	now := r.host.Now()
	if now.Before(r.askAfter) {
		return
	}
	if r.refusals == 0 {
		r.cfg.Log.Warn("cannot store neighbours' changes; will ask for them again", "error", err)
	}
	r.askAfter = now.Add(firstRefusalPause << min(r.refusals, maxRefusalDoubles))
	r.refusals++
}
