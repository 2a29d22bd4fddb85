// Package causal holds back spans that have outrun what they were built on.
//
// Each writer's changes come by a route of their own, so an edit can arrive before
// its document's birth, or a restarted node's new writes before its old ones. The
// gate keeps such a span, and its writer's later ones, until what it needs (see
// [crdt.Entry.Needs]) has come. Runs may need one another; they then pass together.
//
// A need that does not come may be lost, or only out of reach, and no wait can tell
// which. So the gate gives up only on evidence: a neighbour shows the span, and for a
// long time none has had what it needs. A span that no neighbour shows lies dormant,
// as if it had not been sent yet.
//
// What waits here is in memory only, and was never shown. A crash loses it, and
// peers send it again. When there is much of it, the gate names the writers that
// would let some pass, so that the node can leave the others with its neighbours.
package causal

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// Patience bounds a wait for something of which there is no sign, while a
	// neighbour does without it. This may follow a slow rejoin, and the two must fit
	// the minute promised for convergence.
	Patience = 20 * time.Second
	// defaultMaxBytes is about the most that a node of 4 GiB can show in one step,
	// which takes five or six times its size.
	defaultMaxBytes = 320 << 20
)

// ErrFull refuses spans until a [Gate.Release] has succeeded, which it will not
// while the disk is failing.
var ErrFull = errors.New("too many changes are being held back")

// Gate belongs to one goroutine. The zero Gate is empty and ready.
type Gate struct {
	// MaxBytes, if not zero, replaces the bound on what waits. Beyond it, everything passes.
	MaxBytes int

	lines    []*line // in order of arrival, so that no map's order shows
	byWriter map[clock.WriterID]*line
	bytes    int
	// signs has the writers that the waiting spans need, and when more of each was last on offer.
	signs map[clock.WriterID]time.Time
}

// Prospect is what the node knows of the changes that it lacks.
type Prospect struct {
	// Offered reports whether a neighbour has more of a writer's changes to send.
	Offered func(clock.WriterID) bool
	// Patience is how long to wait without that.
	Patience time.Duration
	// Shown is a writer's last change that some neighbour shows.
	Shown func(clock.WriterID) clock.Seq
}

// line is one writer's waiting spans, in order. It is never empty.
type line struct {
	spans   []waiter
	dormant bool // the first has waited long, and no neighbour shows it
}

type waiter struct {
	crdt.Span
	needs []clock.Dot // those that were missing when it came
	since time.Time
}

// size is about the memory that a waiter takes. A live span's rows are the lesser part.
func size(span crdt.Span) int {
	const overheadBytes = 128
	return len(span.Rows) + overheadBytes
}

func (g *Gate) maxBytes() int { return cmp.Or(g.MaxBytes, defaultMaxBytes) }

// Admit passes apply the spans that can be shown at once, and keeps the rest.
// If apply fails it keeps none, so that the caller can treat all as refused.
func (g *Gate) Admit(spans []crdt.Span, held crdt.Known, now time.Time, apply func([]crdt.Span) error) error {
	if g.bytes > g.maxBytes() {
		return ErrFull
	}
	var kept []waiter
	var stopped map[clock.WriterID]bool
	ready := make([]crdt.Span, 0, len(spans))
	for _, span := range spans {
		needs := missing(span, held)
		if len(needs) == 0 && !stopped[span.Writer] && g.byWriter[span.Writer] == nil {
			ready = append(ready, span)
			continue
		}
		if stopped == nil {
			stopped = map[clock.WriterID]bool{}
		}
		kept, stopped[span.Writer] = append(kept, waiter{span, needs, now}), true
	}
	if err := apply(ready); err != nil {
		return err
	}
	for _, w := range kept {
		l := g.byWriter[w.Writer]
		if l == nil {
			if l = new(line); g.byWriter == nil {
				g.byWriter, g.signs = map[clock.WriterID]*line{}, map[clock.WriterID]time.Time{}
			}
			g.lines, g.byWriter[w.Writer] = append(g.lines, l), l
		}
		if w.Outline == nil {
			w.Rows = strings.Clone(w.Rows) // or it would keep the whole batch that it came in
		}
		l.spans, g.bytes = append(l.spans, w), g.bytes+size(w.Span)
		for _, d := range w.needs {
			if _, ok := g.signs[d.Writer]; !ok {
				g.signs[d.Writer] = now
			}
		}
	}
	return nil
}

func missing(span crdt.Span, held crdt.Known) []clock.Dot {
	if span.Outline != nil {
		return slices.DeleteFunc(slices.Clone(span.Outline.Needs), held.Covers)
	}
	var needs clock.Vector
	var e crdt.Entry
	for r := wire.NewReader(span.Rows); r.Len() > 0; {
		crdt.ReadRow(r, &e)
		for d := range e.Needs() {
			if d.Writer != span.Writer && !held.Covers(d) {
				if needs == nil {
					needs = clock.Vector{}
				}
				needs.Raise(d)
			}
		}
	}
	if needs == nil {
		return nil
	}
	return needs.Dots()
}

// Release offers apply the most that can pass now, to be shown in one step. If
// apply fails, those spans go on waiting.
func (g *Gate) Release(held crdt.Known, now time.Time, prospect Prospect, apply func([]crdt.Span) error) error {
	for w := range g.signs {
		if prospect.Offered(w) {
			g.signs[w] = now
		}
	}
	// Suppose that all pass, and strike out what that would still leave in need.
	passing := make(map[clock.WriterID][]waiter, len(g.lines))
	for w, l := range g.byWriter {
		passing[w] = l.spans
	}
	// A crowded gate has no room to let spans lie dormant.
	shown := func(w clock.WriterID, beyond clock.Seq) bool {
		seq := prospect.Shown(w)
		return g.crowded() || seq > beyond && !held.Covers(clock.Dot{Writer: w, Seq: seq})
	}
	blocked := func(w waiter) bool {
		if held.Covers(clock.Dot{Writer: w.Writer, Seq: w.To}) {
			return false // an epoch has brought it, with or without its needs
		}
		return slices.ContainsFunc(w.needs, func(d clock.Dot) bool {
			if held.Covers(d) || reaches(passing[d.Writer], d) {
				return false
			}
			// What waits here, and shows at a neighbour, will pass in the end.
			if l := g.byWriter[d.Writer]; l != nil && reaches(l.spans, d) && shown(d.Writer, d.Seq-1) {
				return true
			}
			return min(now.Sub(w.since), now.Sub(g.signs[d.Writer])) < prospect.Patience || !shown(w.Writer, w.From)
		})
	}
	for struck := g.bytes <= g.maxBytes(); struck; {
		struck = false
		for w, spans := range passing {
			if i := slices.IndexFunc(spans, blocked); i >= 0 {
				passing[w], struck = spans[:i], true
			}
		}
	}

	var ready []crdt.Span
	for _, l := range g.lines {
		first := l.spans[0]
		l.dormant = len(passing[first.Writer]) == 0 && now.Sub(first.since) >= prospect.Patience && !shown(first.Writer, first.From)
		for _, w := range passing[first.Writer] {
			ready = append(ready, w.Span)
		}
	}
	if len(ready) == 0 {
		return nil
	}
	if err := apply(ready); err != nil {
		return err
	}
	for _, span := range ready {
		g.bytes -= size(span)
	}
	g.lines = slices.DeleteFunc(g.lines, func(l *line) bool {
		writer := l.spans[0].Writer
		if l.spans = slices.Delete(l.spans, 0, len(passing[writer])); len(l.spans) == 0 {
			delete(g.byWriter, writer)
		}
		return len(l.spans) == 0
	})
	g.forgetSigns()
	return nil
}

// forgetSigns stops watching for the writers that nothing needs any more.
func (g *Gate) forgetSigns() {
	needed := map[clock.WriterID]time.Time{}
	for _, l := range g.lines {
		for _, w := range l.spans {
			for _, d := range w.needs {
				needed[d.Writer] = g.signs[d.Writer]
			}
		}
	}
	g.signs = needed
}

func reaches(spans []waiter, d clock.Dot) bool {
	return len(spans) > 0 && spans[len(spans)-1].To >= d.Seq
}

// Next returns the waiting span, if any, that follows a writer's change. Dormant spans
// come joined: there may be thousands, and every node that starts will ask for them all.
func (g *Gate) Next(after clock.Dot) (crdt.Span, bool) {
	l := g.byWriter[after.Writer]
	if l == nil {
		return crdt.Span{}, false
	}
	i := slices.IndexFunc(l.spans, func(w waiter) bool { return w.From <= after.Seq && after.Seq < w.To })
	if i < 0 {
		return crdt.Span{}, false
	}
	if l.dormant {
		return join(l.spans[i:]), true
	}
	return l.spans[i].Span, true
}

// join makes one span of the first few, as far as each starts where the last has ended.
func join(spans []waiter) crdt.Span {
	const maxBytes = 1 << 20
	joined := crdt.Span{Writer: spans[0].Writer, From: spans[0].From, To: spans[0].From}
	var rows []string
	for bytes := 0; len(spans) > 0 && spans[0].From == joined.To && bytes < maxBytes; spans = spans[1:] {
		joined.To, rows, bytes = spans[0].To, append(rows, spans[0].Rows), bytes+len(spans[0].Rows)
	}
	joined.Rows = strings.Join(rows, "")
	return joined
}

// Withholds reports whether any of a writer's changes are waiting.
func (g *Gate) Withholds(w clock.WriterID) bool { return g.byWriter[w] != nil }

// Holds reports whether anything that came by then is still waiting, and not dormant.
func (g *Gate) Holds(then time.Time) bool {
	return slices.ContainsFunc(g.lines, func(l *line) bool { return !l.dormant && !l.spans[0].since.After(then) })
}

// Waiting is the number of writers held back.
func (g *Gate) Waiting() int { return len(g.lines) }
