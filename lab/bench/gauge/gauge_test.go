package gauge

import (
	"testing"
	"time"
)

func TestOnlyTheGivenProcessorsCount(t *testing.T) {
	const stat = "cpu  900 0 0 900 0 0 0 0 0 0\ncpu0 10 1 2 50 7 3 4 5 99 99\ncpu1 100 0 0 0 0 0 0 0 0 0\ncpu10 0 0 0 100 0 0 0 0 0 0\nintr 5 6\n"
	if got, want := ticksOf(stat, []int{0, 10}), (ticks{all: 182, busy: 25, stolen: 5}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got, want := ticksOf(stat, nil), (ticks{all: 282, busy: 125, stolen: 5}); got != want {
		t.Errorf("got %+v for all, want %+v", got, want)
	}
}

func TestAReadingHasTheWorstDelayAndASyncThatHangs(t *testing.T) {
	g := New(nil, nil)
	g.Note(Late, 70*time.Millisecond)
	g.Note(Late, time.Millisecond)
	g.syncSince = time.Now().Add(-time.Minute)
	if r := g.Read(); r[Late] != 70 || r[DiskSync] < 60_000 {
		t.Errorf("got %v", r)
	}
	if r := g.Read(); r[Late] != 0 {
		t.Errorf("the next reading is %v", r)
	}
}

func TestMemoryThatCannotBeReadIsNotCalledFull(t *testing.T) {
	for meminfo, want := range map[string]float32{"": 0, "MemTotal: 1000 kB\nMemAvailable: 45 kB\n": 96} {
		if got := memoryHeld(meminfo); got != want {
			t.Errorf("%q reads as %v%%, want %v", meminfo, got, want)
		}
	}
}
