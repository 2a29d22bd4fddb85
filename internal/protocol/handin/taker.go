package handin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// Sink is the node that changes are handed in to. Its methods are called on the loop, except for TakeRun.
// An error means "not now", unless it wraps [wire.ErrMalformed].
type Sink interface {
	// Accepts reports whether the node can take changes, and is on this epoch or on one that descends from it.
	Accepts(epoch.ID) bool
	Seq(clock.WriterID) clock.Seq
	// Take applies the spans that extend the node's clock, and passes them on.
	Take([]crdt.Span) error
	// TakeRun applies a packed run, and returns it if it has had to unpack it. Took follows with that, whatever came of it.
	TakeRun(ctx context.Context, packed string) (crdt.Span, error)
	Took(crdt.Span)
}

// Taker is the part of a node that takes what its neighbours hand in.
type Taker struct {
	// Guard, if set, returns a check that a link's spans must pass, or nil. The check may be called off the loop.
	Guard func(host.Link) func([]crdt.Span) error
	// Failed, if set, is told why a link's parcel was not taken. The error may be nil.
	Failed func(host.Link, error)

	host    host.Host
	sink    Sink
	log     *slog.Logger
	intakes []*intake
	// applying has the writer of each job's run.
	applying []clock.WriterID
	parcels  uint64
	ofLeaves bool
	remnants []remnant // oldest first
}

// intake is a round, as the taker knows it.
type intake struct {
	link     host.Link
	ask      ask
	received uint64
	partial  []byte
	left     int      // of that parcel
	queue    []parcel // whole, and in order; a job may have the first
	busy     bool
	// offered is the remnant that the giver has been told of.
	offered resume.Point
}

// NewTaker returns a taker with nothing under way.
func NewTaker(h host.Host, s Sink, log *slog.Logger) *Taker {
	return &Taker{host: h, sink: s, log: log}
}

// NewLeafTaker returns one for the givers of leaves.
func NewLeafTaker(h host.Host, s Sink, log *slog.Logger) *Taker {
	return &Taker{host: h, sink: s, log: log, ofLeaves: true}
}

// Parcels counts those that have been applied.
func (t *Taker) Parcels() uint64 { return t.parcels }

// Applying reports whether a job has changes of a writer, which may show even after their link has ended.
func (t *Taker) Applying(w clock.WriterID) bool { return slices.Contains(t.applying, w) }

// DropNeighbour forgets what a link has brought, unless it has been applied.
func (t *Taker) DropNeighbour(link host.Link) {
	if i := slices.IndexFunc(t.intakes, func(in *intake) bool { return in.link == link }); i >= 0 {
		t.keepRemnant(t.intakes[i])
		t.intakes = slices.Delete(t.intakes, i, i+1)
	}
}

// Receive handles a frame that is [ForTaker].
func (t *Taker) Receive(link host.Link, body []byte) error {
	f, err := decode(body)
	switch f := f.(type) {
	case ask:
		t.begin(link, f)
	case piece:
		// There is none after a refusal, which the giver has yet to hear of.
		if i := slices.IndexFunc(t.intakes, func(in *intake) bool { return in.link == link }); i >= 0 {
			return t.add(t.intakes[i], f)
		}
	}
	return err
}

func (t *Taker) begin(link host.Link, a ask) {
	t.DropNeighbour(link)
	in := &intake{link: link, ask: a}
	switch {
	case len(a.own) == 0:
	case t.accepts(in):
		t.intakes = append(t.intakes, in)
		t.answer(in, a.own)
	default:
		t.refuse(in)
	}
}

func (t *Taker) accepts(in *intake) bool {
	return t.sink.Accepts(in.ask.epoch) || t.sink.Accepts(in.ask.vetted)
}

// answer says how much the node holds of the writers of some dots.
func (t *Taker) answer(in *intake, about []clock.Dot) {
	held := clock.Vector{}
	for _, d := range about {
		held.Raise(clock.Dot{Writer: d.Writer, Seq: t.sink.Seq(d.Writer)})
	}
	a := answer{round: in.ask.round, received: in.received, held: held.Dots()}
	if in.received == 0 {
		if i := t.remnantFor(in); i >= 0 {
			in.offered = resume.At(t.remnants[i].partial)
			a.partial = in.offered
		}
	}
	send(t.host, in.link, a)
}

func (t *Taker) refuse(in *intake) {
	t.DropNeighbour(in.link)
	send(t.host, in.link, answer{round: in.ask.round, refused: true})
}

func (t *Taker) add(in *intake, p piece) error {
	if !t.hasRoom(in, p) {
		t.refuse(in)
		return nil
	}
	if in.received == 0 {
		if partial := t.takeRemnant(in); p.resumes && (partial == nil || resume.At(partial) != in.offered) { // it has just been dropped
			t.refuse(in)
			return nil
		} else if p.resumes {
			in.partial = partial
		}
	}
	in.received, in.left = in.received+uint64(len(p.data)), p.left
	if in.partial = append(in.partial, p.data...); p.left == 0 {
		in.queue, in.partial = append(in.queue, parcel{form: p.form, rest: string(in.partial)}), nil
	}
	if p.left > 0 || p.form == formRun || len(in.queue) > 1 { // otherwise the parcel's own answer follows at once
		t.answer(in, nil)
	}
	return t.apply(in)
}

func (t *Taker) hasRoom(in *intake, p piece) bool {
	more, held, promised := len(p.data)+p.left, 0, 0
	if t.ofLeaves && (more == in.left || in.heldBytes()+more <= smallRowBytes) {
		return true
	}
	for _, other := range t.intakes {
		held, promised = held+other.heldBytes(), promised+other.left
	}
	if t.ofLeaves {
		return held+promised+more <= maxPromisedBytes && in.heldBytes()+more <= 2*maxHeldBytes
	}
	return held+more <= maxHeldBytes
}

func (in *intake) heldBytes() int {
	bytes := len(in.partial)
	for _, p := range in.queue {
		bytes += len(p.rest)
	}
	return bytes
}

// apply takes a round's whole parcels, as far as the first that needs a job.
func (t *Taker) apply(in *intake) error {
	for len(in.queue) > 0 && !in.busy && slices.Contains(t.intakes, in) {
		p := in.queue[0]
		spans, err := outline(p)
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(spans, func(s crdt.Span) bool { return !in.names(s.Writer) }):
			return fmt.Errorf("a parcel has changes of a writer that its round does not name: %w", wire.ErrMalformed)
		case !t.accepts(in):
			t.refuse(in)
		case p.form == formBatch:
			if err := t.conclude(in, spans, t.takeBatch(in, spans)); err != nil {
				return err
			}
		case spans[0].From > t.sink.Seq(spans[0].Writer): // a repair has taken what it follows
			t.refuse(in)
		case len(t.applying) < maxJobs:
			t.startJob(in, spans[0], p.rest)
		default:
			return nil
		}
	}
	return nil
}

func (in *intake) names(w clock.WriterID) bool {
	return slices.ContainsFunc(in.ask.own, func(d clock.Dot) bool { return d.Writer == w })
}

// outline returns a parcel's spans. A run's has no rows.
func outline(p parcel) ([]crdt.Span, error) {
	if p.form == formBatch {
		return new(codec.Decoder).Decode(p.rest)
	}
	run, _, err := codec.UnpackBlocks(p.rest)
	return []crdt.Span{run}, err
}

// conclude answers for the first parcel of the queue. It returns the error only if that is the giver's fault.
func (t *Taker) conclude(in *intake, spans []crdt.Span, err error) error {
	if errors.Is(err, wire.ErrMalformed) {
		return fmt.Errorf("apply changes that were handed in: %w", err)
	}
	ends := clock.Vector{}
	for _, span := range spans {
		ends.Raise(clock.Dot{Writer: span.Writer, Seq: span.To})
	}
	if slices.ContainsFunc(ends.Dots(), func(end clock.Dot) bool { return t.sink.Seq(end.Writer) < end.Seq }) {
		t.log.Debug("cannot take changes that were handed in", "error", err)
		if t.refuse(in); t.Failed != nil {
			t.Failed(in.link, err)
		}
		return nil
	}
	t.parcels++
	in.queue = slices.Delete(in.queue, 0, 1)
	t.answer(in, ends.Dots())
	return nil
}

func (t *Taker) startJob(in *intake, run crdt.Span, packed string) {
	in.busy, t.applying = true, append(t.applying, run.Writer)
	var unpacked crdt.Span
	var err error
	check := t.guardOf(in)
	t.host.Go(func(ctx context.Context) { unpacked, err = t.takeRun(ctx, check, packed) }, func() {
		i := slices.Index(t.applying, run.Writer)
		in.busy, t.applying = false, slices.Delete(t.applying, i, i+1)
		t.sink.Took(unpacked)
		if slices.Contains(t.intakes, in) {
			t.closeOn(in, t.conclude(in, []crdt.Span{run}, err))
		}
		for _, waiting := range slices.Clone(t.intakes) {
			t.closeOn(waiting, t.apply(waiting))
		}
	})
}

func (t *Taker) closeOn(in *intake, err error) {
	if err != nil {
		t.log.Warn("closing a link that sent a bad frame", "error", err)
		t.DropNeighbour(in.link)
		t.host.Close(in.link)
	}
}
