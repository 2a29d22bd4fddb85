package sim

import (
	"flag"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	tales   = flag.Uint64("tales", usualHistories*10, "how many tales of the merge alone to tell")
	mutated = flag.String("mutate", "", "a pattern for the names in testdata/tales that TestMutatedTales is to vary, such as *")
)

func TestTales(t *testing.T) { tellTales(t, false, false) }

func TestTalesWithDeadlines(t *testing.T) { tellTales(t, true, false) }

func TestTalesOfRetries(t *testing.T) { tellTales(t, false, true) }

func TestTalesOfRetriesWithDeadlines(t *testing.T) { tellTales(t, true, true) }

func tellTales(t *testing.T, deadlines, retries bool) {
	count := *tales
	if retries { // they are of one corner, and slower
		count /= 4
	}
	tellEach(t, count, func(seed uint64) (tale, error) { return drawTale(seed, deadlines, retries) })
}

// tellEach plays so many tales, and reports the shortest of each kind that fails.
func tellEach(t *testing.T, count uint64, play func(seed uint64) (tale, error)) {
	var mu sync.Mutex
	shortest := map[string]tale{} // by kind of failure
	failures := map[string]int{}
	var workers sync.WaitGroup
	cores := uint64(runtime.GOMAXPROCS(0))
	for core := range cores {
		workers.Go(func() {
			for seed := *firstSeed + core; seed < *firstSeed+count; seed += cores {
				steps, err := play(seed)
				if err == nil {
					continue
				}
				kind := kindOf(err)
				mu.Lock()
				failures[kind]++
				worthShrinking := failures[kind] <= 10
				mu.Unlock()
				if !worthShrinking {
					continue
				}
				steps = steps.shrink(kind)
				mu.Lock()
				if known, ok := shortest[kind]; !ok || len(steps) < len(known) {
					shortest[kind] = steps
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, kind := range slices.Sorted(maps.Keys(shortest)) {
		var story strings.Builder
		err := shortest[kind].tell(&story)
		t.Errorf("%d tales failed like this one:\n%s%v", failures[kind], &story, err)
	}
}
