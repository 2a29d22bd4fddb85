package inplace

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	rowsPerKnot = 96
	maxKnots    = 1024

	rowsPerStep = 8
	maxSteps    = 4096
	// inSteps stands in the place of the shift.
	inSteps = 64
)

// pace guesses a change's time from its number, by straight lines between evenly spaced knots.
// But the changes of a batch have one time. So if times are few, it lists the changes at which they step.
type pace struct {
	from  clock.Seq
	shift uint        // knots are 1<<shift changes apart
	knots []int64     // the first is at the run's first change, and the last is beyond its last
	steps []clock.Seq // if there are any, each knot is the time from one of these on
}

func (p *pace) guess(seq clock.Seq) int64 {
	if p.shift == inSteps {
		i, found := slices.BinarySearch(p.steps, seq)
		return p.knots[max(i-index(!found), 0)]
	}
	at := uint64(seq - p.from - 1)
	knots := p.knots[at>>p.shift:]
	return knots[0] + (knots[1]-knots[0])*int64(at&(1<<p.shift-1))>>p.shift
}

// stepsOf fails if the rows have too many times.
func stepsOf(rows []row, from clock.Seq) (p pace, ok bool) {
	most, times := min(len(rows)/rowsPerStep, maxSteps), map[int64]bool{}
	type change struct {
		seq  clock.Seq
		time int64
	}
	var changes []change
	for i := range rows {
		if times[rows[i].Time] = true; len(times) > most {
			return p, false
		}
		changes = append(changes, change{rows[i].Seq, rows[i].Time})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.seq, b.seq), cmp.Compare(a.time, b.time)) })
	p = pace{from: from, shift: inSteps}
	for _, c := range slices.CompactFunc(changes, func(a, b change) bool { return a.time == b.time }) {
		p.steps, p.knots = append(p.steps, c.seq), append(p.knots, c.time)
	}
	return p, len(p.steps) <= most
}

// paceOf puts each knot on the line between the rows on either side of it. There must be some rows.
func paceOf(rows []row, from, to clock.Seq) pace {
	if p, ok := stepsOf(rows, from); ok {
		return p
	}
	p := pace{from: from}
	for p.shift < 63 && uint64(to-from-1)>>p.shift > uint64(min(len(rows)/rowsPerKnot, maxKnots-2)) {
		p.shift++
	}
	ends := make([][2]*row, uint64(to-from-1)>>p.shift+1) // of each stretch between knots
	for i := range rows {
		r := &rows[i]
		switch e := &ends[uint64(r.Seq-from-1)>>p.shift]; {
		case e[0] == nil:
			e[0], e[1] = r, r
		case r.Seq < e[0].Seq:
			e[0] = r
		case r.Seq > e[1].Seq:
			e[1] = r
		}
	}
	var known []*row
	for _, e := range ends {
		if e[0] != nil {
			known = append(known, e[:]...)
		}
	}
	p.knots = make([]int64, len(ends)+1)
	for i := range p.knots {
		seq := from + 1 + clock.Seq(i)<<p.shift
		for len(known) > 2 && known[1].Seq < seq {
			known = known[1:]
		}
		a, b := known[0], known[1]
		p.knots[i] = a.Time + (b.Time-a.Time)*int64(seq-a.Seq)/max(1, int64(b.Seq-a.Seq))
	}
	return p
}

func (p *pace) append(b []byte) []byte {
	b = append(b, byte(p.shift))
	if p.shift == inSteps {
		b = wire.AppendUvarint(b, uint64(len(p.steps)))
	}
	before := p.from
	for _, seq := range p.steps {
		b, before = wire.AppendUvarint(b, uint64(seq-before)), seq
	}
	var last, step int64
	for i, knot := range p.knots {
		b = wire.AppendVarint(b, knot-last-step)
		last, step = knot, (knot-last)*int64(min(i, 1))
	}
	return b
}

func readPace(r *wire.Reader, from, to clock.Seq) pace {
	p := pace{from: from, shift: uint(r.Byte())}
	if inner := uint64(to-from-1) >> p.shift; p.shift < inSteps && inner <= maxKnots-2 {
		p.knots = make([]int64, inner+2)
	} else if p.shift == inSteps {
		p.knots = make([]int64, count(r, maxSteps))
		for range p.knots {
			from += clock.Seq(r.Uvarint())
			p.steps = append(p.steps, from)
		}
	}
	if len(p.knots) == 0 {
		r.Fail()
	}
	var last, step int64
	for i := range p.knots {
		p.knots[i] = last + step + r.Varint()
		last, step = p.knots[i], (p.knots[i]-last)*int64(min(i, 1))
	}
	return p
}
