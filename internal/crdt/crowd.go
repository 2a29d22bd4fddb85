package crdt

import (
	"math/bits"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// crowd is how many values in one field make it pay to unite their marks first.
const crowd = 16

// crowded reports whether entries begin with a crowd of one field's values.
func crowded(entries []Entry) bool {
	return len(entries) > crowd && entries[0].Kind.class() == Value && CompareField(&entries[0], &entries[crowd]) == 0
}

// applyCrowdsMarks is [State.applyMarks] for all of the field that begins at lo,
// and returns its end.
func (s *State) applyCrowdsMarks(lo int) int {
	_, hi := s.field(lo)
	end := lo
	for end < hi && s.entries[end].Kind.class() == Value {
		end++
	}
	s.named.reset(end - lo)
	for i := lo; i < end; i++ {
		*s.named.cell(s.entries[i].Writer) = namedCell{writer: s.entries[i].Writer, used: true}
	}
	for i := lo; i < end; i++ {
		if s.status[i] > replaced {
			continue
		}
		for _, m := range s.entries[i].Marks {
			c := s.named.cell(m.Writer) // an unused one is as good as nowhere
			c.upto = max(c.upto, m.Seq)
		}
	}
	for i := lo; i < end; i++ {
		if e := &s.entries[i]; e.Seq <= s.named.cell(e.Writer).upto {
			s.replace(i)
		}
	}
	return hi
}

// namedTable has the highest mark on each of a field's writers. It is a hash
// table, at most a quarter full, and several times faster than a map.
type namedTable struct {
	cells []namedCell
	shift int
}

type namedCell struct {
	writer clock.WriterID
	upto   clock.Seq
	used   bool
}

func (t *namedTable) reset(writers int) {
	width := bits.Len(uint(writers)) + 2
	t.cells, t.shift = append(t.cells[:0], make([]namedCell, 1<<width)...), 64-width
}

// cell returns the writer's, or else an unused one.
func (t *namedTable) cell(w clock.WriterID) *namedCell {
	const golden = 0x9e3779b97f4a7c15
	for at := int(uint64(w) * golden >> t.shift); ; at++ {
		if c := &t.cells[at&(len(t.cells)-1)]; c.writer == w || !c.used {
			return c
		}
	}
}
