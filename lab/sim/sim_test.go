package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first history's seed")
	histories   = flag.Uint64("histories", 0, "how many histories to run; by default, a few seconds' worth")
	maxFailures = flag.Int("failures", 1, "stop after this many histories have failed")
	story       = flag.Bool("story", false, "run the one history, and print all that happens in it")
)

// longRun is enough histories to reach every rare path.
const longRun = 2000

// slowHistory is about a hundred times what one usually takes.
const slowHistory = 5 * time.Minute

// runWatched names the seed for as long as its history is overdue. It prints at once, since a test that times out loses its log.
func runWatched(seed uint64) Result {
	began, overdue, ended := time.Now(), time.NewTicker(slowHistory), make(chan struct{})
	defer overdue.Stop()
	defer close(ended)
	go func() {
		for {
			select {
			case <-overdue.C:
				fmt.Printf("seed %d is slow, or hangs: it has run for %v\n", seed, time.Since(began).Round(time.Second))
			case <-ended:
				return
			}
		}
	}()
	return Run(seed, nil)
}

func TestHistories(t *testing.T) {
	t.Parallel()
	if *story {
		if r := Run(*firstSeed, os.Stdout); r.Err != nil {
			t.Fatalf("%v\nIn short:\n%s", r.Err, r.tale.shortStory())
		}
		return
	}
	count := cmp.Or(*histories, usualHistories)
	var (
		next           atomic.Uint64
		workers        sync.WaitGroup
		mu             sync.Mutex
		played         uint64
		passed, failed int
		simulated      time.Duration
		marks          = Marks{}
		expected       = expectedFailures(t, "")
	)
	record := func(seed uint64, r Result) (more bool) {
		mu.Lock()
		defer mu.Unlock()
		for mark, n := range r.Marks {
			marks[mark] += n
		}
		simulated += r.Elapsed
		if r.Err == nil {
			passed++
		}
		// Only a seed with something to say gets a subtest, which names it among the failures.
		if open := expected[seed]; r.Err != nil || open.bug != "" {
			t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
				if err := open.judge(t, r.Err); err != nil {
					failed++
					t.Errorf("seed %d: %v\nreplay: go test ./lab/sim -run TestHistories -story -seed %d", seed, err, seed)
				}
			})
		}
		if played++; played%500 == 0 {
			t.Logf("%d of %d histories were played", played, count)
		}
		return failed < *maxFailures
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && record(*firstSeed+i, runWatched(*firstSeed+i)); i = next.Add(1) - 1 {
			}
		})
	}
	workers.Wait()

	t.Logf("%d histories passed and %d failed, in %v of simulated time", passed, failed, simulated.Round(time.Minute))
	for _, mark := range slices.Sorted(maps.Keys(marks)) {
		t.Logf("%9d  %s", marks[mark], mark)
	}
	if missed := marks.Missed(); passed >= longRun && len(missed) > 0 {
		t.Errorf("no history reached %q", missed)
	}
}

// These are the usual histories, where any kind of edit may set a deadline or take it away.
func TestHistoriesWithDeadlines(t *testing.T) {
	t.Parallel()
	expected := expectedFailures(t, "deadlines")
	for i := range max(*histories, usualHistories) / 4 {
		seed := *firstSeed + i
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			r := play(seed, nil, func(s *swarm) {
				s.deadlines = true
				s.history()
			})
			if err := expected[seed].judge(t, r.Err); err != nil {
				t.Fatalf("%v\nIn short:\n%s", err, r.tale.shortStory())
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for seed := range max(*histories, usualHistories/20+1) {
		first, again := Run(seed, nil), Run(seed, nil)
		if first.Hash != again.Hash || !maps.Equal(first.Marks, again.Marks) {
			t.Errorf("seed %d gave two different histories", seed)
		}
		if seen[first.Hash] {
			t.Errorf("seed %d gave the same history as an earlier one", seed)
		}
		seen[first.Hash] = true
	}
}
