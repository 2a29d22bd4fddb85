package crdt

import (
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// stake is what a batch with a condition has in one [life]: a part that an End could take alone. See ends.go.
type stake struct {
	batch clock.Dot
	// creates says that the batch made the incarnation, with no condition on its key.
	creates bool
}

// stakes yields those of one part of a transaction.
func (r *record) stakes(p *part) iter.Seq2[life, stake] {
	return func(yield func(life, stake) bool) {
		for _, incarnation := range p.edited {
			if !yield(lifeOf(p.key, incarnation), stake{batch: r.id}) {
				return
			}
		}
		if len(r.parts) > 1 && p.is(createsPlain) && !p.is(leavesEmpty) {
			yield(lifeOf(p.key, p.incarnation), stake{batch: r.id, creates: true})
		}
	}
}

// isRacedBy reports whether an End would tear the batch. Only one that
// keeps an incarnation out can be made without having seen its creation stand.
func (s stake) isRacedBy(end ender) bool {
	return !end.sawStanding(s.batch) && (!s.creates || end.keepsOut)
}

// detail is what a [ledger] keeps of it, besides the batch.
func (s stake) detail() string {
	if s.creates {
		return "c"
	}
	return ""
}

func stakeOf(batch clock.Dot, detail string) stake { return stake{batch: batch, creates: detail != ""} }
