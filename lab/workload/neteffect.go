package workload

import (
	"iter"
	"slices"
)

// Hours of writes cannot be sent one by one in the minutes that a benchmark
// has. The functions here shorten them, and each says what it leaves out.

// NetEffect returns few writes that leave the same documents as a depot's
// writes in [from, to): the last value of each field, the sum of each counter,
// and no document that was both created and deleted.
func (w *Workload) NetEffect(depot int, from, to int64) []Write {
	return w.summarize(depot, from, to).lasting()
}

// NetEffectWithDeletes is NetEffect, except that a document that was both
// created and deleted is created as a stub and then deleted. Until the next
// compaction a node has to remember such a key, and that has a cost.
func (w *Workload) NetEffectWithDeletes(depot int, from, to int64) []Write {
	s := w.summarize(depot, from, to)
	for i, write := range s.writes {
		s.writes[i].Stub = write.Op == Create && s.shortLived[write.Doc]
	}
	return s.writes
}

// InSlices is [Workload.NetEffectWithDeletes] in so many equal slices of time. Each field's last value, and each counter's sum, is
// in the slice in which it was last written. If each slice spreads before the next is sent, only values of one slice can race.
func (w *Workload) InSlices(depot int, from, to int64, count int) [][]Write {
	type place struct {
		summaryKey
		field int // of a patch
	}
	last := map[place]int{}
	for index := from; index < to; index++ {
		write, slice := w.Write(depot, index), int((index-from)*int64(count)/(to-from))
		for f, v := range write.Set {
			if v != 0 || write.Op != Patch {
				last[place{summaryKey{write.Doc, write.Op}, f}] = slice
			}
		}
	}
	all := make([][]Write, count)
	for _, write := range w.NetEffectWithDeletes(depot, from, to) {
		key := summaryKey{write.Doc, write.Op}
		for slice := range all {
			part := write
			for f := range part.Set {
				if last[place{key, f}] != slice {
					part.Set[f] = 0
				}
			}
			if part.Set != [Fields]Value{} || write.Op != Patch && last[place{key, 0}] == slice {
				all[slice] = append(all[slice], part)
			}
		}
	}
	return all
}

// History returns the net effect of the edits in some hours before write number
// 0, so that a swarm can be made to look old. It has every increment, since a
// counter may remember each depot that ever added to it. A field forgets its
// earlier values, so the patches are only those of the first two minutes of each
// hour, which reach most of that hour's busy documents.
//
// Where any depot writes any key, each patches its own documents, as in freight, and the others' for four seconds.
// As in [Workload.GroupEffect], values that are replaced are left out.
func (w *Workload) History(depot, firstHour, hours int) []Write {
	const longAgo = 1000 // these hours are numbered apart from any that a run reaches
	firstSeconds := func(of *Workload, seconds int) (all []stretch) {
		for hour := range hours {
			first := int64(longAgo+firstHour+hour) * w.WritesPerHour()
			all = append(all, stretch{of, first, first + int64(seconds*w.Rate)})
		}
		return all
	}
	var patches []stretch
	own := *w
	if w.anywhere {
		patches = firstSeconds(w, 4)
		own.anywhere = false
		own.weighRanks(w.Docs / busyEvery)
	}
	patches = append(patches, firstSeconds(&own, 120)...)

	s := newSummary()
	for _, write := range writesIn(firstSeconds(w, 3600), depot) {
		if write.Op == Increment {
			s.add(write)
		}
	}
	everyone := make([]int, w.Depots)
	for i := range everyone {
		everyone[i] = i
	}
	for write := range w.unreplaced(patches, depot, w.lastTurns(patches, everyone)) {
		if write.Op == Patch {
			s.add(write)
		}
	}
	return s.writes
}

// GroupEffect returns a depot's share of what a group's writes in [from, to) leave in the next epoch,
// if its depots are in touch. Each field is sent only by the last of them to write it, and by any that
// raced that one: see [SpreadSeconds]. Each sends its own increments.
func (w *Workload) GroupEffect(depot int, group []int, from, to int64) []Write {
	if len(group) < 2 {
		return w.NetEffect(depot, from, to)
	}
	played := []stretch{{w, from, to}}
	return summaryOf(w.unreplaced(played, depot, w.lastTurns(played, group))).lasting()
}

// A summary has one write of each kind for each document, in the order that they began.
type summary struct {
	writes     []Write
	places     map[summaryKey]int
	shortLived map[Doc]bool // both created and deleted
}

type summaryKey struct {
	doc Doc
	op  Op
}

func newSummary() *summary { return &summary{places: map[summaryKey]int{}, shortLived: map[Doc]bool{}} }

func summaryOf(writes iter.Seq[Write]) *summary {
	s := newSummary()
	for write := range writes {
		s.add(write)
	}
	return s
}

func (w *Workload) summarize(depot int, from, to int64) *summary {
	s := newSummary()
	for index := from; index < to; index++ {
		s.add(w.Write(depot, index))
	}
	return s
}

func (s *summary) add(write Write) {
	if write.Op == Delete {
		if _, created := s.places[summaryKey{write.Doc, Create}]; created {
			s.shortLived[write.Doc] = true
		}
	}
	at, ok := s.places[summaryKey{write.Doc, write.Op}]
	if !ok {
		s.places[summaryKey{write.Doc, write.Op}] = len(s.writes)
		s.writes = append(s.writes, write)
		return
	}
	s.writes[at].By += write.By
	for f, v := range write.Set {
		if v != 0 {
			s.writes[at].Set[f] = v
		}
	}
}

func (s *summary) lasting() []Write {
	return slices.DeleteFunc(s.writes, func(write Write) bool { return s.shortLived[write.Doc] })
}
