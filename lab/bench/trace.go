package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// Equal digests show that the nodes agree, but not that nothing was lost. So
// every depot keeps its last words on a sample of the documents, and in the end
// each of those words must be accounted for.

const (
	// About tracedDocs documents are traced, but at most one in leastStride.
	tracedDocs  = 2000
	leastStride = 7
	// clockSlackMs allows for the machines' clocks being a little apart.
	clockSlackMs = 500
)

func (s *Scenario) isTraced(doc workload.Doc) bool {
	if doc == workload.Board {
		return true
	}
	stride := max(leastStride, s.Spec.Depots*s.Spec.Docs/tracedDocs)
	return int(doc.Number) < s.Spec.Docs && (int(doc.Depot)*s.Spec.Docs+int(doc.Number))%stride == 0
}

// A Trace is one depot's part in the history of one document.
type Trace struct {
	// Last holds, for each field, the depot's writes that none of its own is known
	// to have followed. There is one, unless they overlapped.
	Last     [workload.Fields][]TracedWrite `json:"last"`
	Added    int64                          `json:"added,omitempty"`
	Doubtful bool                           `json:"doubtful,omitempty"` // some write was never answered
	// Listed holds the values that the depot's node keeps as conflicts or as superseded, at the end.
	Listed [workload.Fields][]workload.Value `json:"listed"`
	// Shown is the document at the end. Only the auditors read it, as the digests are equal.
	Shown *Shown `json:"shown,omitempty"`
}

// A TracedWrite is one value given to a field. Its times are Unix milliseconds.
type TracedWrite struct {
	Value   workload.Value `json:"value"`
	SentMs  int64          `json:"sent"`
	AckedMs int64          `json:"acked"`
	depot   int
}

func (w TracedWrite) String() string {
	return fmt.Sprintf("value %d, acknowledged to depot %d at %s", w.Value, w.depot, time.UnixMilli(w.AckedMs).Format("15:04:05.000"))
}

// Shown is a document's busy fields.
type Shown struct {
	Values [workload.Fields]workload.Value `json:"values"`
	Count  int64                           `json:"count"`
}

func (r *Record) trace(key string) *Trace {
	if r.Traces[key] == nil {
		r.Traces[key] = new(Trace)
	}
	return r.Traces[key]
}

// trace notes the writes of a request that has just ended.
func (d *depot) trace(writes []workload.Write, sent time.Time, acknowledged bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.record.Acknowledged += int64(len(writes))
	ended := time.Now()
	for _, w := range writes {
		if !d.isTraced(w.Doc) || w.Op == workload.Delete {
			continue
		}
		key := d.work.Key(w.Doc)
		t := d.record.trace(key)
		t.Added += w.By
		t.Doubtful = t.Doubtful || !acknowledged
		for f, v := range w.Set {
			if v != 0 {
				t.Last[f] = slices.DeleteFunc(t.Last[f], func(old TracedWrite) bool { return old.AckedMs < sent.UnixMilli() })
				t.Last[f] = append(t.Last[f], TracedWrite{Value: v, SentMs: sent.UnixMilli(), AckedMs: ended.UnixMilli()})
			}
		}
		if acknowledged && w.By != 0 && int(w.Doc.Depot) == d.index {
			d.watched.expect(key, sent)
		}
	}
}

// judgeTraces holds each traced document to all the depots' writes of it.
func (j *judge) judgeTraces() {
	shown := map[string]*Shown{}
	for _, record := range j.records { // an auditor may have read them, and then run out of time
		for key, t := range record.Traces {
			if t.Shown != nil && shown[key] == nil {
				shown[key] = t.Shown
			}
		}
	}
	for key, first := range shown {
		var all Trace
		for depot, record := range j.records {
			if t := record.Traces[key]; t != nil {
				all.merge(depot, t)
				all.Doubtful = all.Doubtful || record.isUnspread()
			}
		}
		if all.Doubtful {
			continue
		}
		j.TracedDocs++
		switch count := first.Count; {
		case count < all.Added:
			j.Broken.add(NothingLost, "%s: %s is %d, after increments of %d", key, workload.Counter, count, all.Added)
		case len(j.Losses) > 0: // a lost depot may have added more, and replaced any value
		case count > all.Added:
			j.Broken.add(NothingInvented, "%s: %s is %d, after increments of %d", key, workload.Counter, count, all.Added)
		}
		for f, writes := range all.Last {
			if len(writes) > 0 && len(j.Losses) == 0 {
				j.judgeField(fmt.Sprint(key, ": ", workload.Field(f)), first.Values[f], writes, all.Listed[f])
			}
		}
	}
}

func (t *Trace) merge(depot int, other *Trace) {
	t.Added += other.Added
	t.Doubtful = t.Doubtful || other.Doubtful
	for f := range t.Last {
		t.Listed[f] = append(t.Listed[f], other.Listed[f]...)
		for _, w := range other.Last[f] {
			w.depot = depot
			t.Last[f] = append(t.Last[f], w)
		}
	}
}

// judgeField applies the contract to one field. The value that shows is the
// latest, and each other depot's last value is either kept in a list, or was
// replaced by a write that could have seen it.
func (j *judge) judgeField(name string, shown workload.Value, writes []TracedWrite, listed []workload.Value) {
	latest := slices.MaxFunc(writes, func(a, b TracedWrite) int { return int(a.SentMs - b.SentMs) })
	wrote := func(w TracedWrite) bool { return w.Value == shown }
	wroteLast := func(w TracedWrite) bool { return wrote(w) && w.AckedMs+clockSlackMs >= latest.SentMs }
	switch {
	case !slices.ContainsFunc(writes, wrote):
		j.Broken.add(NothingLost, "%s shows value %d, which is no depot's last; the latest is %v", name, shown, latest)
	case !slices.ContainsFunc(writes, wroteLast) && !j.Scenario.WrongClocks:
		j.Broken.add(LaterWriteWins, "%s shows value %d, though there is a later write: %v", name, shown, latest)
	}
	for _, w := range writes {
		mayHaveSeen := func(other TracedWrite) bool {
			return other != w && other.AckedMs+clockSlackMs >= j.firstVisible(w, other.depot)
		}
		if wrote(w) || slices.ContainsFunc(writes, mayHaveSeen) || !j.records[w.depot].isAudited() {
			continue
		}
		j.BeatenValues++
		if !slices.Contains(listed, w.Value) {
			j.Broken.add(BeatenValuesListed, "%s: %v, lost to a write that cannot have seen it, and no depot lists it", name, w)
		}
	}
}

// firstVisible returns the earliest time at which a write could show at a depot.
func (j *judge) firstVisible(w TracedWrite, depot int) int64 {
	writer := j.records[w.depot]
	for hour, began := range slices.Backward(writer.Hours) {
		if w.SentMs < began.UnixMs {
			continue
		}
		if groups := j.groupsByHour[hour]; groups[w.depot] != groups[depot] {
			return max(w.SentMs, writer.Heal.UnixMs)
		}
		break
	}
	return w.SentMs
}
