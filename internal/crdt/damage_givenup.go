package crdt

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// When damage takes every known copy of some changes, their depot gives them up: it fills their numbers with a
// span that has only marks. The real changes may yet turn up, at a depot that was away or in a backup. Two
// nodes with equal clocks then differ, until an epoch holds one version or the other, and meanwhile those with the
// real changes are stale. If it holds a mark, whoever has the real changes beneath that mark lists them in the quarantine: see damage_recovered.go.

// GivenUpPrefix starts the key of each mark, and GivenUpEnd is the first key past those.
const GivenUpPrefix, GivenUpEnd = SystemPrefix + "given-up/", SystemPrefix + "given-up0"

// maxMarks bounds what one hole leaves in every snapshot. In a longer one, a mark stands for several changes.
const maxMarks = 1024

// Mark says that a writer's changes from+1 through to were given up. It is itself the change To.
type Mark struct {
	Writer   clock.WriterID
	From, To clock.Seq
}

// Dot is the change that made the mark.
func (m Mark) Dot() clock.Dot { return clock.Dot{Writer: m.Writer, Seq: m.To} }

func (m Mark) key() string {
	b := []byte(GivenUpPrefix)
	for _, n := range []uint64{uint64(m.Writer), uint64(m.To), uint64(m.From)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return string(b)
}

// Filler returns the span that takes the place of a writer's changes from+1 through to.
func Filler(w clock.WriterID, from, to clock.Seq) Span {
	var rows []byte
	step := (to - from + maxMarks - 1) / maxMarks
	for at := from; at < to; at += step {
		m := Mark{w, at, min(at+step, to)}
		rows = AppendRow(rows, m.key(), &Entry{Incarnation: m.Dot(), Kind: Create, Writer: w, Seq: m.To})
	}
	frozen := Entry{Incarnation: clock.Dot{Writer: w}, Kind: Close, Writer: w, Tag: freezes, Seq: to}
	rows = AppendRow(rows, TxnKey(frozen.Incarnation), &frozen)
	return Span{Writer: w, From: from, To: to, Rows: string(rows)}
}

// freezes is the Tag of a filler's [Close], which has the opposite effect: no more of its writer's totals
// join a sum. If lost increments turn up, only their total can tell which of them have counted.
const freezes = 1

// Frozen is what [Closes] has for such a writer.
const Frozen = math.MaxUint64

// Note takes in a [Close].
func (c Closes) Note(e *Entry) {
	if c[e.Writer] = max(c[e.Writer], uint64(e.Seq)); e.Tag == freezes {
		c[e.Writer] = Frozen
	}
}

// Marks is in the order of their keys.
type Marks []Mark

// With adds the mark that a key names, if any.
func (all Marks) With(key string) Marks {
	name, ok := strings.CutPrefix(key, GivenUpPrefix)
	if !ok || len(name) != 24 {
		return all
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64([]byte(name[8*i:])) }
	return append(all, Mark{Writer: clock.WriterID(number(0)), To: clock.Seq(number(1)), From: clock.Seq(number(2))})
}

// Holes joins the marks that meet.
func (all Marks) Holes() (holes Marks) {
	for _, m := range all {
		for n := len(holes) - 1; n >= 0 && holes[n].Writer == m.Writer && holes[n].To >= m.From; n-- {
			m.From, holes = min(m.From, holes[n].From), holes[:n]
		}
		holes = append(holes, m)
	}
	return holes
}

// Lack returns those of some holes that lie within none of these.
func (all Marks) Lack(holes Marks) Marks {
	return slices.DeleteFunc(slices.Clone(holes), func(h Mark) bool {
		return slices.ContainsFunc(all, func(m Mark) bool { return m.Writer == h.Writer && m.From <= h.From && h.To <= m.To })
	})
}

// AreCoarse reports that a mark stands for several changes. A node may hold such a mark, and the first of those as well.
func (all Marks) AreCoarse() bool {
	return slices.ContainsFunc(all, func(m Mark) bool { return m.To > m.From+1 })
}

// Overlap reports whether any of a writer's changes from+1 through to were given up.
func (all Marks) Overlap(w clock.WriterID, from, to clock.Seq) bool {
	first := clock.Dot{Writer: w, Seq: from + 1}
	i := sort.Search(len(all), func(i int) bool { return all[i].Dot().Compare(first) >= 0 })
	for ; i < len(all) && all[i].Writer == w; i++ {
		if all[i].From < to {
			return true
		}
	}
	return false
}

// Covers implements [Known].
func (all Marks) Covers(d clock.Dot) bool { return d.Seq > 0 && all.Overlap(d.Writer, d.Seq-1, d.Seq) }
