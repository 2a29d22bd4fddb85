package workload

import "strconv"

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
	// Stub makes a Create send StubBody in place of the document.
	Stub bool
}

// StubBody stands for a document that is about to be deleted again.
const StubBody = `{"` + Counter + `":0}`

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

// Scan returns the page that a depot reads in place of read number index: the
// documents under prefix that follow the key after.
func (w *Workload) Scan(depot int, index int64) (prefix, after string) {
	r := w.dice(forScan, depot, index)
	doc := w.busy(depot, index, &r)
	prefix = Prefix(int(doc.Depot))
	if w.queued && r.intN(2) == 0 {
		return prefix, "" // the head of the queue, where all the deletes have been
	}
	return prefix, w.Key(doc)
}

// Deletable reports whether some write may delete a document.
func (w *Workload) Deletable(d Doc) bool {
	if d == Board {
		return false
	}
	if int(d.Number) >= w.Docs {
		return true
	}
	return w.doomable[w.unplaced(d)]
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

// unplaced undoes placed.
func (w *Workload) unplaced(d Doc) int32 {
	return int32((int(d.Number) + w.Docs - int(d.Depot)*7919%w.Docs) % w.Docs)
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
		if write.Stub {
			return []byte(StubBody)
		}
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
