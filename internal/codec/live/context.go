package live

import (
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/ans"
)

// A value goes on naming the rivals that its writer's last value in that field replaced. In a large
// swarm that is several writers out of hundreds, and more than all the rest of a row. So it is coded against the last.

// A causal context begins with a symbol for how it differs from its note. The lowest bits say which of the note's writers have gone.
const (
	togglesIncarnation = 1 << (maxNotedDots + iota)
	movesDots          // some writer that stays is named at another change
	addsDots
)

// contextOdds is what has been learnt about one field's causal contexts.
type contextOdds struct {
	unnoted, noted ans.Odds // of the first symbol
	added          ans.Odds
}

// namedDot is a dot with its writer's number.
type namedDot struct {
	clock.Dot
	number int
}

// causalContext codes a row's against a note, which it then brings up to date. It makes no note if the tag is zero.
func (x *coder) causalContext(r *row, n *note, tag uint32) {
	e, odds := &r.entry, &r.field.odds.context
	was, first := n, &odds.noted
	if n == nil {
		was, first = &note{}, &odds.unnoted
	}
	var changes byte
	var seqs [maxNotedDots]clock.Seq
	if !x.Decoding() {
		changes = x.compare(was, e.CausalContext, e.Incarnation, &seqs)
	}
	changes = x.Symbol(first, changes)

	x.named = x.named[:0]
	for i, number := range was.writers[:was.named] {
		if changes>>i&1 != 0 {
			continue
		}
		seq := clock.Seq(was.seqs[i])
		if changes&movesDots != 0 {
			seq += clock.Seq(x.Signed(&x.odds.moves, int64(seqs[i]-seq)))
		}
		x.named = append(x.named, namedDot{clock.Dot{Writer: x.writers[number].Writer, Seq: seq}, int(number)})
	}
	if changes&addsDots != 0 {
		x.addedDots(&odds.added)
	}
	namesIncarnation := was.namesIncarnation != (changes&togglesIncarnation != 0)
	if n == nil && len(x.named) > 0 && tag != 0 {
		n = x.addNote(r.author, tag)
	}
	if n != nil && changes != 0 {
		n.remember(x.named, namesIncarnation)
	}
	if x.Decoding() {
		x.context = x.context[:0]
		for _, d := range x.named {
			x.context = append(x.context, d.Dot)
		}
		if namesIncarnation {
			x.context = insertDot(x.context, e.Incarnation)
		}
		e.CausalContext = x.context
	}
}

// compare returns a causal context's first symbol. It puts in seqs where it names the note's writers, and in x.context the dots that it adds.
func (x *coder) compare(was *note, context []clock.Dot, incarnation clock.Dot, seqs *[maxNotedDots]clock.Seq) (changes byte) {
	if changes = 1<<was.named - 1; was.namesIncarnation {
		changes |= togglesIncarnation
	}
	x.context = x.context[:0]
	for _, d := range context {
		if d == incarnation {
			changes ^= togglesIncarnation
			continue
		}
		i := slices.IndexFunc(was.writers[:was.named], func(number uint16) bool { return x.writers[number].Writer == d.Writer })
		if i < 0 {
			changes, x.context = changes|addsDots, append(x.context, d)
			continue
		}
		if changes, seqs[i] = changes&^(1<<i), d.Seq; d.Seq != clock.Seq(was.seqs[i]) {
			changes |= movesDots
		}
	}
	return changes
}

// addedDots codes those in an encoder's x.context, which are in order, and puts each in its place in x.named.
func (x *coder) addedDots(odds *ans.Odds) {
	var d clock.Dot
	for i := range x.Number(odds, uint64(len(x.context))) {
		before := d.Writer
		if !x.Decoding() {
			d = x.context[i]
		}
		number, ok := x.writer(d.Writer)
		if !ok || i > 0 && x.writers[number].Writer <= before {
			x.failed = true
			return
		}
		latest := &x.writers[number]
		d = clock.Dot{Writer: latest.Writer, Seq: latest.Seq + clock.Seq(x.Signed(&x.odds.dotSeq, int64(d.Seq-latest.Seq)))}
		latest.Seq = max(latest.Seq, d.Seq)

		x.named = append(x.named, namedDot{d, number})
		for j := len(x.named) - 1; j > 0 && x.named[j-1].Writer > d.Writer; j-- {
			x.named[j-1], x.named[j] = x.named[j], x.named[j-1]
		}
	}
}

func insertDot(context []clock.Dot, d clock.Dot) []clock.Dot {
	i := slices.IndexFunc(context, func(other clock.Dot) bool { return other.Writer > d.Writer })
	if i < 0 {
		return append(context, d)
	}
	return slices.Insert(context, i, d)
}

// remember keeps the first few of some dots.
func (n *note) remember(dots []namedDot, namesIncarnation bool) {
	n.named, n.namesIncarnation = 0, namesIncarnation
	for _, d := range dots[:min(len(dots), maxNotedDots)] {
		if d.number <= math.MaxUint16 {
			n.writers[n.named], n.seqs[n.named] = uint16(d.number), uint32(d.Seq)
			n.named++
		}
	}
}
