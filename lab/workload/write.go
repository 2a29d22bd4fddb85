package workload

import (
	"slices"
	"strconv"
)

// An Op is a kind of write, spelt as in a batch.
type Op string

// The kinds of write.
const (
	Patch     Op = "patch"
	Increment Op = "increment"
	Create    Op = "put"
	Delete    Op = "delete"
)

// A Write is one request that changes one document.
type Write struct {
	Op  Op
	Doc Doc
	Set [Fields]Value // of a Patch; zero where it leaves a field alone
	By  int64         // what an Increment adds to Counter
}

const (
	patchShare = 0.7
	visitShare = 0.01 // of edits that go to another depot's busy documents
)

// Write returns write number index of a depot. It is due index/Rate seconds
// after the workload began.
func (w *Workload) Write(depot int, index int64) Write {
	// Depots create and delete at different moments.
	switch turn := index + int64(depot)*7919%(w.turnover/2); turn % w.turnover {
	case w.turnover/2 - 1:
		return Write{Op: Create, Doc: Doc{int32(depot), int32(w.Docs) + int32(turn/w.turnover)}}
	case w.turnover - 1:
		return Write{Op: Delete, Doc: w.doomed(depot, int(turn/w.turnover))}
	}

	r := w.dice(forWrite, depot, index)
	out := Write{Op: Patch, Doc: w.busy(depot, index, &r)}
	set := func(f Field) { out.Set[f] = f.draw(&r, int(out.Doc.Depot) != depot) }
	switch special := r.float(); {
	case special < w.boardShare:
		out.Doc = Board
		set(Slot)
	case special < w.largeShare:
		set(Attachment)
	case r.float() < patchShare:
		first := Field(r.intN(int(smallFields)))
		set(first)
		if r.intN(4) == 0 {
			set((first + 1) % smallFields)
		}
	default:
		out.Op, out.By = Increment, 1
	}
	return out
}

// Read returns the document that a depot reads just after write number index.
func (w *Workload) Read(depot int, index int64) Doc {
	r := w.dice(forRead, depot, index)
	if r.float() < w.boardShare {
		return Board
	}
	return w.busy(depot, index, &r)
}

// busy draws a document for a depot to work on.
func (w *Workload) busy(depot int, index int64, r *dice) Doc {
	rank := w.rank(r)
	if w.anywhere {
		owner := rank % w.Depots
		return w.liveDoc(owner, rank/w.Depots)
	}
	if w.Depots > 1 && r.float() < visitShare {
		depot = (depot + 1 + r.intN(w.Depots-1)) % w.Depots
	}
	hour := int(index / w.WritesPerHour())
	return w.liveDoc(depot, hour*w.ranks+rank)
}

func (w *Workload) liveDoc(depot, place int) Doc {
	return w.placed(depot, w.live[place%len(w.live)])
}

// placed turns the shared shuffle a different way for each depot, so that no
// two have their busy documents at the same keys.
func (w *Workload) placed(depot int, number int32) Doc {
	return Doc{int32(depot), int32((int(number) + depot*7919) % w.Docs)}
}

// doomed returns what a depot's nth delete takes.
func (w *Workload) doomed(depot, nth int) Doc {
	if nth < len(w.finished) {
		return w.placed(depot, w.finished[nth])
	}
	return Doc{int32(depot), int32(w.Docs + nth - len(w.finished))}
}

// Body returns the JSON that a write sends, which is nil for a Delete.
func (w *Workload) Body(write Write) []byte {
	switch write.Op {
	case Create:
		return w.AppendDocument(nil, write.Doc)
	case Increment:
		return append(strconv.AppendInt([]byte(`{"`+Counter+`":`), write.By, 10), '}')
	case Patch:
		body := []byte{'{'}
		for f, v := range write.Set {
			if v != 0 {
				body = append(w.AppendValue(appendName(body, Field(f).String()), Field(f), v), ',')
			}
		}
		body[len(body)-1] = '}'
		return body
	}
	return nil
}

// NetEffect returns few writes that leave the same documents as a depot's
// writes in [from, to): the last value of each field, the sum of each counter,
// and no document that was both created and deleted.
func (w *Workload) NetEffect(depot int, from, to int64) []Write {
	type slot struct {
		doc Doc
		op  Op
	}
	var net []Write
	places := map[slot]int{}
	for index := from; index < to; index++ {
		write := w.Write(depot, index)
		if write.Op == Delete {
			if at, ok := places[slot{write.Doc, Create}]; ok {
				net[at].Op = ""
				continue
			}
		}
		at, ok := places[slot{write.Doc, write.Op}]
		if !ok {
			places[slot{write.Doc, write.Op}] = len(net)
			net = append(net, write)
			continue
		}
		net[at].By += write.By
		for f, v := range write.Set {
			if v != 0 {
				net[at].Set[f] = v
			}
		}
	}
	return slices.DeleteFunc(net, func(write Write) bool { return write.Op == "" })
}
