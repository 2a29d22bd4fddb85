package stream

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
)

// A value goes on naming the rivals that its writer's last value in that field replaced. In a large
// swarm that is several writers out of hundreds, and more than all the rest of a row. So it is coded against the last.

const (
	// maxContextBytes bounds an author's causal contexts. When they pass it, all are forgotten.
	maxContextBytes = 15 << 10
	// maxNotedDots is the longest that is remembered.
	maxNotedDots = 16
	// maxLead is how many other writers in a row take the place of an author's usual one.
	maxLead = 16
)

// contextOdds is what has been learnt about one field's causal contexts. Each pair goes by whether the field had a note.
type contextOdds struct {
	same [2]arith.Flag
	adds [2][5]arith.Flag // by how many dots it has added so far
}

// dotOdds is what has been learnt about their dots.
type dotOdds struct {
	stays, isIncarnation, isUsual arith.Flag
	moves                         arith.Step
	seq                           [2]arith.Step // by whether the writer is the usual one
}

// namedDot is a dot with its writer's number.
type namedDot struct {
	clock.Dot
	number int
}

// causalContext codes a row's. It is remembered in n, unless that is nil.
func (x *coder) causalContext(n *note, known bool) {
	e, odds := &x.entry, &x.field.context
	if x.before = x.before[:0]; known && n.value() > 0 {
		r := wire.NewReader(stringOf(x.author.contexts[n.value()-1:]))
		for range r.Byte() {
			number := int(r.Uvarint())
			x.before = append(x.before, namedDot{clock.Dot{Writer: x.writers[number].Writer, Seq: clock.Seq(r.Uvarint())}, number})
		}
	}
	if x.Decoding() {
		e.CausalContext = nil
	}
	dots := x.before
	if !x.Flag(&odds.same[index(known)], slices.EqualFunc(dots, e.CausalContext, func(a namedDot, b clock.Dot) bool { return a.Dot == b })) {
		if dots = x.changedContext(&odds.adds[index(known)]); n != nil && len(dots) <= maxNotedDots {
			x.author.remember(n, dots)
		}
	}
	if x.Decoding() {
		x.context = x.context[:0]
		for _, d := range dots {
			x.context = append(x.context, d.Dot)
		}
		e.CausalContext = x.context
	}
}

// changedContext codes which writers stay of those before, and then the others.
func (x *coder) changedContext(adds *[5]arith.Flag) []namedDot {
	given, odds := x.entry.CausalContext, &x.odds.context
	x.after = x.after[:0]
	for _, d := range x.before {
		i := slices.IndexFunc(given, func(g clock.Dot) bool { return g.Writer == d.Writer })
		if !x.Flag(&odds.stays, i >= 0) {
			continue
		}
		var moves int64
		if i >= 0 {
			moves = int64(given[i].Seq - d.Seq)
		}
		d.Seq += clock.Seq(x.Step(&odds.moves, moves))
		x.after = append(x.after, d)
	}
	for added := 0; x.ok(); added++ {
		for len(given) > 0 && slices.ContainsFunc(x.before, func(d namedDot) bool { return d.Writer == given[0].Writer }) {
			given = given[1:]
		}
		if !x.Flag(&adds[min(added, len(adds)-1)], len(given) > 0) {
			break
		}
		var next clock.Dot
		if len(given) > 0 {
			next, given = given[0], given[1:]
		}
		x.after = append(x.after, x.dot(next))
		x.failed = x.failed || len(x.after) > len(x.writers) // a row names a writer only once
	}
	slices.SortFunc(x.after, func(a, b namedDot) int { return cmp.Compare(a.Writer, b.Writer) })
	return x.after
}

func (x *coder) dot(d clock.Dot) namedDot {
	a, odds := x.author, &x.odds.context
	// An incarnation's writer has a number if it is the last that the author has spelt.
	if created := x.entry.Incarnation; created.Writer == x.writers[a.creator].Writer && x.Flag(&odds.isIncarnation, d == created) {
		return namedDot{created, a.creator}
	}
	number, isUsual := a.usual, x.Flag(&odds.isUsual, d.Writer == x.writers[a.usual].Writer)
	if isUsual {
		a.lead = maxLead
	} else {
		var ok bool
		if number, ok = x.writer(d.Writer); !ok {
			return namedDot{}
		}
		if a.lead--; a.lead < 0 {
			a.usual, a.lead = number, 2
		}
	}
	last := &x.writers[number]
	last.Seq += clock.Seq(x.Step(&odds.seq[index(isUsual)], int64(d.Seq-last.Seq)))
	return namedDot{*last, number}
}

func (a *author) remember(n *note, dots []namedDot) {
	if len(dots) == 0 {
		n.set(0)
		return
	}
	n.set(uint64(len(a.contexts) + 1))
	a.contexts = append(a.contexts, byte(len(dots)))
	for _, d := range dots {
		a.contexts = binary.AppendUvarint(binary.AppendUvarint(a.contexts, uint64(d.number)), uint64(d.Seq))
	}
}

func (a *author) forgetContexts() {
	a.contexts = a.contexts[:0]
	for i := range a.notes {
		for j, n := range a.notes[i] {
			if n&noteOfShard == 0 {
				a.notes[i][j] = 0
			}
		}
	}
}
