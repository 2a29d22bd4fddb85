package inplace

import (
	"math"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// usualNames has, by a writer's number, the change at which causal contexts mostly name it, or zero. A depot names
// a rival by the last change that it holds of that writer, and while it is cut off that stays the same. See journal 245.
type usualNames []uint32

// Only the first maxNamed writers may have one, and only if it leads the others by leastLead uses.
const maxNamed, leastLead = 1 << 13, 3

// guess is what a dot's number is coded against.
func (n usualNames) guess(t *trail, role, writer int) clock.Seq {
	if role == inContext && writer < len(n) && n[writer] != 0 {
		return clock.Seq(n[writer])
	}
	return t.dotSeqs[role]
}

func usualNamesOf(rows []row, numbers map[clock.WriterID]int) (names usualNames) {
	type vote struct { // Boyer and Moore's, for a majority
		seq  clock.Seq
		lead int
	}
	votes := map[clock.WriterID]vote{}
	for i := range rows {
		for _, d := range rows[i].CausalContext {
			v := votes[d.Writer]
			if v.lead == 0 {
				v.seq = d.Seq
			}
			if v.lead += 2*index(d.Seq == v.seq) - 1; d != rows[i].Incarnation {
				votes[d.Writer] = v
			}
		}
	}
	for w, v := range votes {
		if v.lead >= leastLead && v.seq <= math.MaxUint32 && numbers[w] < maxNamed {
			names.set(numbers[w], uint32(v.seq))
		}
	}
	return names
}

func (n *usualNames) set(writer int, seq uint32) {
	*n = append(*n, make(usualNames, max(0, writer+1-len(*n)))...)
	(*n)[writer] = seq
}

func (n usualNames) append(b []byte) []byte {
	last, lastSeq := -1, uint32(0)
	for writer, seq := range n {
		if seq != 0 {
			b = wire.AppendVarint(wire.AppendUvarint(b, uint64(writer-last)), int64(int32(seq-lastSeq)))
			last, lastSeq = writer, seq
		}
	}
	return append(b, 0)
}

func readUsualNames(r *wire.Reader) (names usualNames) {
	seq := uint32(0)
	for gap := r.Uvarint(); gap > 0; gap = r.Uvarint() {
		if gap > uint64(maxNamed-len(names)) {
			r.Fail()
			break
		}
		seq += uint32(r.Varint())
		names.set(len(names)-1+int(gap), seq)
	}
	return names
}
