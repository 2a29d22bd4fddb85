package busy

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// neighbours is as many as a node keeps in a large swarm.
const neighbours = 8

func neighbourName(i int) string { return fmt.Sprint("neighbour-", i) }

// linkOf divides the writers among the neighbours.
func linkOf(w clock.WriterID) int { return int(w >> 1 % neighbours) }

// byLink divides some changes likewise, with each writer's together.
func byLink(spans []crdt.Span) (batches [neighbours][]crdt.Span) {
	for _, span := range spans {
		batches[linkOf(span.Writer)] = append(batches[linkOf(span.Writer)], span)
	}
	for _, batch := range batches {
		slices.SortStableFunc(batch, func(a, b crdt.Span) int { return cmp.Compare(a.Writer, b.Writer) })
	}
	return batches
}

// A neighbour takes the tape's changes as they fall due, but for an eighth of the writers, which it must get
// through the real node. So that one sends as many changes as it receives.
type neighbour struct {
	standIn
	number int
	// began is when the tape starts, or nil.
	began *atomic.Pointer[time.Time]
	next  int
	// Relayed counts the tape's changes that have come from the node, and owed those that are due from it.
	relayed, owed atomic.Int64

	backlogs    *backlogs
	hasBacklogs bool
}

func (b *Bench) newNeighbour(number int, t *tape, nodeAddr string, began *atomic.Pointer[time.Time]) (*neighbour, error) {
	n := &neighbour{standIn: standIn{tape: t, clock: t.Held.Clone(), cut: t.Cut}, number: number, began: began}
	return n, n.start(b, number, nodeAddr, n)
}

// Tick implements [host.Handler].
func (n *neighbour) Tick() {
	if began := n.began.Load(); began != nil {
		n.takeUpTo(min(len(n.tape.Spans), int(time.Since(*began).Seconds()*float64(n.tape.Spec.Rate))))
		n.tendBacklogs(time.Since(*began))
	}
	n.standIn.Tick()
}

func (n *neighbour) takeUpTo(due int) {
	var taken []crdt.Span
	for _, span := range n.tape.Spans[n.next:due] {
		if linkOf(span.Writer) != n.number {
			taken = append(taken, span)
		}
	}
	n.owed.Add(int64(due - n.next - len(taken)))
	n.next = due
	_ = n.relay.TakeAsStreamed(taken) // it passes on only the errors of Apply
}

// Apply implements [relay.Store].
func (n *neighbour) Apply(spans []crdt.Span) error {
	relayed := clock.Seq(0)
	for _, span := range spans {
		held := n.clock[span.Writer]
		if linkOf(span.Writer) == n.number && n.tape.Held[span.Writer] > 0 && span.To > held {
			relayed += span.To - held
		}
		n.clock[span.Writer] = max(held, span.To)
	}
	n.relayed.Add(int64(relayed))
	return nil
}
