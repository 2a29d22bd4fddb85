package relay

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func byNobody(*writerState, clock.Seq) bool { return false }

// fill has that many writers take turns at random, and returns all that each wrote.
func fill(t *tail, writers []*writerState, changes int) map[*writerState][]crdt.Span {
	random, written := rand.New(rand.NewPCG(1, 1)), map[*writerState][]crdt.Span{}
	depots := make([]*codectest.Depot, len(writers))
	for i := range writers {
		depots[i] = codectest.NewDepot(i, len(writers))
		writers[i] = &writerState{id: codectest.Writer(i)}
	}
	for n := range changes {
		i := random.IntN(len(writers))
		span := depots[i].Edit(int64(n / 30))
		t.add(writers[i], span)
		written[writers[i]] = append(written[writers[i]], span)
	}
	return written
}

func TestTheTailKeepsTheNewestSpansCompressed(t *testing.T) {
	const limit = 1 << 20
	kept, writers := tail{limitBytes: limit, isLacked: byNobody}, make([]*writerState, 10)
	written := fill(&kept, writers, 100_000)
	rowBytes := 0
	for _, w := range writers {
		all := written[w]
		from := slices.IndexFunc(all, func(span crdt.Span) bool { return span.From == w.tailFrom() })
		if from <= 0 || !slices.Equal(slices.Collect(w.spansAfter(all[from].From)), all[from:]) {
			t.Fatalf("from span %d of %d, the tail has something else", from, len(all))
		}
		if _, ok := w.spanAfter(all[from-1].From); ok {
			t.Error("it serves across a hole")
		}
		for _, span := range all[from:] {
			rowBytes += len(span.Rows)
		}
	}
	if kept.bytes > limit || rowBytes < 3*limit/2 {
		t.Errorf("it holds %d bytes of rows in %d", rowBytes, kept.bytes)
	}
}

func TestTheTailSparesWhatIsLackedForAsLongAsThereIsRoom(t *testing.T) {
	lacked, other := &writerState{id: 1}, &writerState{id: 2}
	var has, written clock.Seq
	kept := tail{limitBytes: 4096, isLacked: func(w *writerState, seq clock.Seq) bool { return w == lacked && seq > has }}
	write := func(changes clock.Seq) {
		for range changes {
			for _, w := range []*writerState{lacked, other} {
				kept.add(w, crdt.Span{Writer: w.id, From: written, To: written + 1, Rows: "some rows of a change"})
			}
			written++
		}
	}
	if write(1000); lacked.tailFrom() != 0 || other.tailFrom() == 0 || other.tailFrom() > written-20 {
		t.Errorf("they are kept from %d and %d", lacked.tailFrom(), other.tailFrom())
	}
	if write(100_000); kept.bytes > kept.limitBytes+leastWorkingBytes || lacked.tailFrom() > written-5000 {
		t.Errorf("it holds %d bytes, with the last %d of the changes that are lacked", kept.bytes, written-lacked.tailFrom())
	}
	has = written
	if kept.trim(); kept.bytes > kept.limitBytes {
		t.Errorf("once none is lacked, it holds %d bytes", kept.bytes)
	}
}

// BenchmarkTail reports the memory that half a minute of 600 depots' changes takes.
func BenchmarkTail(b *testing.B) {
	const changes = 900_000
	for b.Loop() {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		kept := tail{limitBytes: 1 << 30, isLacked: byNobody}
		fill(&kept, make([]*writerState, 600), changes)
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/changes, "heap-B/change")
		b.ReportMetric(float64(kept.bytes)/changes, "counted-B/change")
	}
}

// If the pages that are spared pushed out the newest, nodes that never lagged would need runs too. A node that took such a run could not fold a cut within it.
func TestRunsForANodeThatLagsCostTheOthersNoLiveChanges(t *testing.T) {
	t.Parallel()
	const size = 12
	s := newSwarm(t, 1, size, simnet.Path{Delay: 45 * time.Millisecond}, sizes{TailBytes: size * defaultTailBytes / 1000})
	s.rings(3, s.nodes)
	level, slow := s.nodes[:size*2/3], s.nodes[size*2/3:]
	s.load(s.nodes, 100)
	s.Run(5 * time.Second)
	for _, n := range slow {
		n.refuse = errors.New("it has no time")
	}
	s.Run(45 * time.Second)
	for _, n := range slow {
		n.refuse = nil
	}
	s.Run(60 * time.Second)
	s.await(s.nodes, 20*time.Second)
	t.Logf("%d scans", s.sum(func(s Stats) uint64 { return s.Scans }))
	if runs := slow[0].Stats().RunsIn; runs == 0 {
		t.Error("the node that lagged needed no run")
	}
	for _, n := range level {
		if runs := n.Stats().RunsIn; runs > 0 {
			t.Errorf("%s never lagged, and took %d runs", n.Name, runs)
		}
	}
}
