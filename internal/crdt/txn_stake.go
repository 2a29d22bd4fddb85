package crdt

import (
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// stake is what a batch with a condition has in one [life]: a part that an End could take alone. See txn_ends.go.
type stake struct {
	batch clock.Dot
	// creates says that the batch made the incarnation, with no condition on its key.
	creates bool
	// borrows says that it only goes by the deadline there. An End then calls for a new verdict, and races nothing.
	borrows bool
	// harmless is that of [part], if the life is [anyTwin]. Otherwise it is nil.
	harmless *witness
}

// stakes yields those of one part of a transaction.
func (r *record) stakes(p *part) iter.Seq2[life, stake] {
	return func(yield func(life, stake) bool) {
		for _, incarnation := range p.edited {
			if !yield(lifeOf(p.key, incarnation), stake{batch: r.id}) {
				return
			}
		}
		if l, borrows := r.lender(p); borrows && !yield(l, stake{batch: r.id, borrows: true}) {
			return
		}
		if p.is(listsHarmless) && !yield(anyTwin(p.key), stake{batch: r.id, harmless: &p.harmless}) {
			return
		}
		if r.createsInABatch(p) {
			yield(lifeOf(p.key, p.incarnation), stake{batch: r.id, creates: true})
		}
	}
}

func (r *record) createsInABatch(p *part) bool {
	return len(r.parts) > 1 && p.is(createsPlain) && !p.is(leavesEmpty)
}

// isRacedBy reports whether an End would tear the batch.
func (s stake) isRacedBy(end ender, format epoch.Format) bool {
	switch {
	case s.borrows || end.sawStanding(s.batch):
		return false
	case s.creates: // any other saw the creation stand, unless it saw only backers, and says so. Deadlines have their own witness
		return end.keepsOut || !end.clears && end.namesAsMissed(s.batch) && creatorsAreAwaited.holdsIn(format)
	case s.harmless != nil:
		return slices.ContainsFunc(end.took, func(retry clock.Dot) bool { return !s.harmless.sawStanding(retry) })
	}
	return true
}

// detail is what a [ledger] keeps of it, besides the batch.
func (s stake) detail() string {
	b := wire.AppendBool(wire.AppendBool(nil, s.creates), s.borrows)
	if s.harmless != nil {
		b = clock.AppendDots(clock.AppendDots(b, s.harmless.saw), s.harmless.missed)
	}
	return string(b)
}

func stakeOf(batch clock.Dot, detail string) stake {
	r := wire.NewReader(detail)
	s := stake{batch: batch, creates: r.Bool(), borrows: r.Bool()}
	if r.Len() > 0 {
		s.harmless = &witness{clock.ReadDots(r), clock.ReadDots(r)}
	}
	return s
}
