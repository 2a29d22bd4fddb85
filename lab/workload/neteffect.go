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
// 0, so that a swarm can be made to look old. It takes only the first two
// minutes of each hour, which reach most of that hour's busy documents.
func (w *Workload) History(depot, firstHour, hours int) []Write {
	const longAgo = 1000 // these hours are numbered apart from any that a run reaches
	s := newSummary()
	for hour := range hours {
		from := int64(longAgo+firstHour+hour) * w.WritesPerHour()
		for index := from; index < from+w.WritesPerHour()/30; index++ {
			if write := w.Write(depot, index); write.Op == Patch || write.Op == Increment {
				s.add(write)
			}
		}
	}
	return s.writes
}

// DropReplaced takes out of a depot's net effect of [from, to) each value that
// another depot of the group replaces later in that stretch. Among depots that
// are in touch such a value leaves no trace in the next epoch.
func (w *Workload) DropReplaced(net []Write, depot int, group []int, from, to int64) []Write {
	if !w.anywhere || len(group) < 2 {
		return net // there would be next to nothing to drop
	}
	lastWriter := make([][Fields]uint16, w.Depots*w.Docs)
	place := func(d Doc) *[Fields]uint16 { return &lastWriter[int(d.Depot)*w.Docs+int(d.Number)] }
	for index := from; index < to; index++ {
		for _, writer := range group {
			write := w.Write(writer, index)
			for f, v := range write.Set {
				if v != 0 {
					place(write.Doc)[f] = uint16(writer)
				}
			}
		}
	}
	for i, write := range net {
		for f, v := range write.Set {
			if v != 0 && int(place(write.Doc)[f]) != depot {
				net[i].Set[f] = 0
			}
		}
	}
	return slices.DeleteFunc(net, func(write Write) bool { return write.Op == Patch && write.Set == [Fields]Value{} })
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
