package workload

import "slices"

// Hours of writes cannot be sent one by one in the minutes that a benchmark
// has. The functions here shorten them, and each says what it leaves out.

// NetEffect returns few writes that leave the same documents as a depot's
// writes in [from, to): the last value of each field, the sum of each counter,
// and no document that was both created and deleted.
func (w *Workload) NetEffect(depot int, from, to int64) []Write {
	s := w.summarize(depot, from, to)
	return slices.DeleteFunc(s.writes, func(write Write) bool { return s.shortLived[write.Doc] })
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

// History returns the net effect of the edits in some hours before write number
// 0, so that a swarm can be made to look old. It has every increment, since a
// counter may remember each depot that ever added to it. A field forgets its
// earlier values, so the patches are only those of the first two minutes of each
// hour, which reach most of that hour's busy documents.
//
// Where any depot writes any key, those patches would all race one another. So each
// depot patches its own documents, as in freight, and the others' for four seconds.
func (w *Workload) History(depot, firstHour, hours int) []Write {
	const longAgo = 1000 // these hours are numbered apart from any that a run reaches
	s := newSummary()
	take := func(from *Workload, op Op, seconds int) {
		for hour := range hours {
			first := int64(longAgo+firstHour+hour) * w.WritesPerHour()
			for i := range int64(seconds * w.Rate) {
				if write := from.Write(depot, first+i); write.Op == op {
					s.add(write)
				}
			}
		}
	}
	take(w, Increment, 3600)
	own := *w
	if w.anywhere {
		take(w, Patch, 4)
		own.anywhere = false
		own.weighRanks(w.Docs / busyEvery)
	}
	take(&own, Patch, 120)
	return s.writes
}

// GroupEffect returns a depot's share of what a group's writes in [from, to)
// leave in the next epoch, if its depots are in touch. Each field is sent only
// by the last of them to write it. Each sends its own increments.
func (w *Workload) GroupEffect(depot int, group []int, from, to int64) []Write {
	net := w.NetEffect(depot, from, to)
	if !w.anywhere || len(group) < 2 {
		return net // there would be next to nothing to leave out
	}
	lastWriters := make([][Fields]uint16, w.Depots*w.Docs)
	lastWriter := func(d Doc, field int) *uint16 { return &lastWriters[int(d.Depot)*w.Docs+int(d.Number)][field] }
	for index := from; index < to; index++ {
		for _, writer := range group {
			write := w.Write(writer, index)
			for f, v := range write.Set {
				if v != 0 {
					*lastWriter(write.Doc, f) = uint16(writer)
				}
			}
		}
	}

	var share []Write
	for _, write := range net {
		for f, v := range write.Set {
			if v != 0 && int(*lastWriter(write.Doc, f)) != depot {
				write.Set[f] = 0
			}
		}
		if replaced := (write.Op == Patch && write.Set == [Fields]Value{}); !replaced {
			share = append(share, write)
		}
	}
	return share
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
