// The race detector would make this take an hour.

//go:build !race

package busy

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/steps"
)

// The kinds of work that are counted, each on top of those before it.
const (
	nothing = iota
	remoteChange
	busiestRead
	busiestWrite
	otherRequest
	kinds
)

var (
	kindNames = [kinds]string{"", "a remote change", "a read of the busiest document", "a write to it", "another request"}
	kindOf    = [parts]int{
		decode: remoteChange, apply: remoteChange, encode: remoteChange, flush: remoteChange,
		readBusiest: busiestRead, writeBusiest: busiestWrite, readOther: otherRequest, writeOther: otherRequest, scan: otherRequest,
	}
	// mostStatements is for one of each kind, at any minute. It is about half as much again as they take.
	mostStatements = [kinds]int{remoteChange: 5_400, busiestRead: 670_000, busiestWrite: 220_000, otherRequest: 420_000}
)

// costSpec has all the writers, each with a fiftieth of its writes, and a hundredth of the documents. The busiest then gets about
// as many writes as the thirtieth does at full size. A longer lag has more of them race.
func costSpec(minute int) Spec {
	return Spec{Workload: "scatter", Seed: 11, Writers: 600, Rate: 600, Docs: 30_000, Lag: 10 * time.Second, Minute: minute, Warm: 60, Measured: 120}
}

// TestTheCostsOfSharedKeysEarlyAndLateInAnEpoch is what any change to the merge must pass. Run it with -v to see the counts.
func TestTheCostsOfSharedKeysEarlyAndLateInAnEpoch(t *testing.T) {
	if order := steps.Order(); order != "" {
		var minute, upto int
		var dir string
		_, err := fmt.Sscan(order, &minute, &upto, &dir)
		must(t, err)
		playUpTo(t, minute, upto, dir)
		return
	}
	if testing.Short() {
		t.Skip("plays an hour of writes")
	}
	counter := steps.Build(t)
	var report strings.Builder
	for _, minute := range []int{5, 60} {
		dir := t.TempDir()
		counts := playUpTo(t, minute, kinds, dir)
		before := counter.Statements(fmt.Sprintln(minute, nothing, dir))
		for kind := remoteChange; kind < kinds; kind++ {
			after := counter.Statements(fmt.Sprintln(minute, kind, dir))
			each := (after - before) / counts[kind]
			fmt.Fprintf(&report, "\nminute %2d: %7d statements for %s, of which there were %d", minute, each, kindNames[kind], counts[kind])
			if before = after; each > mostStatements[kind] {
				t.Errorf("at minute %d, %s takes %d statements, and the limit is %d", minute, kindNames[kind], each, mostStatements[kind])
			}
		}
	}
	t.Log(report.String())
}

// playUpTo warms a store, and then does only some kinds of work. It counts each.
func playUpTo(t *testing.T, minute, upto int, dir string) (counts [kinds]int) {
	b, err := New(t.Context(), costSpec(minute), dir, nil)
	must(t, err)
	must(t, b.Prepare())
	enough := errors.New("far enough")
	_, err = b.playParts(func(part, count int, work func() error) error {
		if upto == nothing {
			return enough
		}
		if kind := kindOf[part]; kind > upto {
			return nil
		} else if kind != remoteChange || part == apply {
			counts[kind] += count
		}
		return work()
	})
	if !errors.Is(err, enough) {
		must(t, err)
	}
	return counts
}
