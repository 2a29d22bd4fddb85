package busy

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const awayHours = 3

// backlogs are those of depots that return as the measured seconds begin. The neighbours then have them, and offer them as runs.
// Their writers are not the tape's, so the live load is the same before and after.
type backlogs struct {
	runs  map[clock.WriterID]crdt.Span
	clock clock.Vector
	keys  *snapshot.Snapshot
	// after is when they come, from the start of the tape. Took is how long the node then needed to have them all, or zero.
	after time.Duration
	took  atomic.Int64
}

// newBacklogs makes so many. It keeps the folder's store open until done is called.
func (b *Bench) newBacklogs(count int, t *tape) (made *backlogs, done func() error, err error) {
	made = &backlogs{runs: map[clock.WriterID]crdt.Span{}, clock: clock.Vector{}, after: time.Duration(b.Warm) * time.Second}
	if count == 0 {
		return made, func() error { return nil }, nil
	}
	if count < 0 || count > b.Writers {
		return nil, nil, fmt.Errorf("there can be up to %d backlogs, not %d", b.Writers, count)
	}
	for depot := range count {
		run, err := b.backlog(depot, t)
		if err != nil {
			return nil, nil, err
		}
		made.runs[run.Writer], made.clock[run.Writer] = run, run.To
	}
	s, err := b.open(dataDir, time.Now)
	if err != nil {
		return nil, nil, err
	}
	made.keys = s.Snapshot()
	return made, func() error { made.keys.Close(); return s.close() }, nil
}

// backlog is the net effect of a depot's edits in the hours before the tape.
func (b *Bench) backlog(depot int, t *tape) (crdt.Span, error) {
	writes := awayHours * b.work.WritesPerHour()
	run := crdt.Span{Writer: clock.WriterID(1<<40 + 2*depot), To: clock.Seq(writes)}
	importer, leftMs := t.Cut.Dots()[0], t.StartMs-awayHours*time.Hour.Milliseconds()
	key, introduction := view.Introduction(run.Writer, fmt.Sprintf("returned-%04d", depot))
	rows, err := created(key, introduction, clock.Dot{Writer: run.Writer, Seq: 1}, leftMs)

	docs, edits := map[string][]crdt.Entry{}, b.work.NetEffect(depot, 0, writes)
	for i, w := range edits {
		key, index := b.work.Key(w.Doc), 2+int64(i)*(writes-2)/int64(len(edits))
		e := crdt.Entry{Incarnation: importer, Writer: run.Writer, Seq: clock.Seq(index), Time: leftMs + index*1000/int64(b.work.Rate)}
		if w.Op == workload.Increment {
			e.Kind, e.Path, e.Value = crdt.Shard, counterPath, string(crdt.AppendShard(nil, uint64(w.By), w.By))
			docs[key] = append(docs[key], e)
		}
		for _, which := range byName {
			if w.Op == workload.Patch && w.Set[which] != 0 {
				e.Kind, e.Path, e.Value = crdt.Value, fieldPaths[which], string(b.work.AppendValue(nil, which, w.Set[which]))
				e.CausalContext = []clock.Dot{importer}
				docs[key] = append(docs[key], e)
			}
		}
	}
	run.Rows = rowsOf(docs) + string(rows) // the swarm's own keys sort last
	return run, err
}

// tendBacklogs gives the neighbour its backlogs when they are due, and notes when the node has them all.
// As with the tape, it must get an eighth of them through the node.
func (n *neighbour) tendBacklogs(sinceStart time.Duration) {
	b := n.backlogs
	if len(b.runs) == 0 || sinceStart < b.after || b.took.Load() > 0 {
		return
	}
	if !n.hasBacklogs {
		for w, last := range b.clock {
			if linkOf(w) != n.number {
				n.clock[w] = last
			}
		}
		n.hasBacklogs = true
		n.relay.NoteHeld()
	}
	if holders, _ := n.relay.Holders(b.clock, func(string) bool { return true }); holders > 0 {
		b.took.CompareAndSwap(0, int64(sinceStart-b.after))
	}
}

// Runs implements [relay.Store].
func (n *neighbour) Runs(_ context.Context, after []clock.Dot) (runs []crdt.Span, _ error) {
	for _, d := range after {
		if run, ok := n.backlogs.runs[d.Writer]; ok {
			runs = append(runs, run)
		}
	}
	if len(runs) == 0 {
		return nil, errNoStore
	}
	return runs, nil
}
