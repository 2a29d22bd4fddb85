package relay

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// These are for changes that leave or reach the node by other ways than the relay.

// Recent returns the changes that follow a dot, as far as the tail has them. It stops once their rows pass maxBytes.
func (r *Relay) Recent(after clock.Dot, maxBytes int) (spans []crdt.Span) {
	w := r.byWriter[after.Writer]
	if w == nil {
		return nil
	}
	for span := range w.spansAfter(after.Seq) {
		if spans, maxBytes = append(spans, span), maxBytes-len(span.Rows); maxBytes < 0 {
			break
		}
	}
	return spans
}

// Take applies the spans that extend the clock, and streams them on. An error means that they are bad. The store may also refuse them for now.
func (r *Relay) Take(spans []crdt.Span) error {
	return r.take(spans, r.announce) // its neighbours' source for a writer may be the very node that is behind
}

// TakeAsStreamed is [Relay.Take] for a benchmark's stand-in. The neighbours hear of the spans with the next clock, as if a link had brought them.
func (r *Relay) TakeAsStreamed(spans []crdt.Span) error { return r.take(spans, func(*writerState) {}) }

func (r *Relay) take(spans []crdt.Span, announce func(*writerState)) error {
	for _, span := range spans {
		r.writer(span.Writer)
	}
	if spans = r.in.useful(spans); len(spans) == 0 {
		return nil
	}
	taken, err := r.in.apply(spans)
	for i := 0; i < len(spans) && taken; i++ {
		w := r.byWriter[spans[i].Writer]
		r.extend(w, spans[i])
		w.noteProgress()
		announce(w)
	}
	return err
}

// NoteHeld says that the store may have gained changes of any writer. Unlike [Relay.Reset], it leaves alone the runs that are under way.
func (r *Relay) NoteHeld() {
	held := r.store.Clock()
	for _, d := range held.Beyond(r.cut).Dots() {
		r.catchUp(r.writer(d.Writer), held)
	}
}

// PassOn offers the neighbours a long run that the store has taken. Otherwise they would have
// to hear of it and ask for it, and the store would then be scanned for it.
func (r *Relay) PassOn(run crdt.Span) {
	w, k := r.byWriter[run.Writer], &r.out.packer
	if w != nil && run.To <= w.have && run.To-run.From > r.cfg.SmallGap && len(k.handedIn) < maxHandedIn {
		k.handedIn = append(k.handedIn, scanned{Span: run})
	}
}

// IngestBytes is [Config.IngestBytes], or its default.
func (r *Relay) IngestBytes() int { return r.cfg.IngestBytes }
