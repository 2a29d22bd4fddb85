package memory

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestBudgets(t *testing.T) {
	const GiB = 1 << 30
	for _, c := range []struct {
		machine   string
		installed uint64
		cores     int
		want      Budget
	}{
		{"a depot", 4 * GiB, 1, Standard},
		{"a depot with more cores", 4 * GiB, 4, Standard},
		{"one core of a large machine", 128 * GiB, 1, Standard},
		{"a hub", 16 * GiB, 8, 4 * Standard},
		{"a small container", GiB / 2, 1, Least},
		{"unknown", 0, 8, Standard},
	} {
		if got := budgetFor(c.installed, c.cores); got != c.want {
			t.Errorf("%s gets %d MiB, want %d", c.machine, got>>20, c.want>>20)
		}
	}
}

func TestOnlyAHeapThatOutgrowsTheBudgetGetsMoreThanAQuarterToSpare(t *testing.T) {
	for live, want := range map[int64]int64{100: 720, 500: 720, 600: 816, 768: 1152, 1200: 1584, 2000: 2500} {
		if got := limitFor(Standard, use{live: live << 20}) >> 20; got != want {
			t.Errorf("with %d MiB live the limit is %d, want %d", live, got, want)
		}
	}
}

func TestTheLimitMakesRoomForALargeHeapAndFallsAgain(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer debug.SetMemoryLimit(math.MaxInt64)
	defer stop()
	await := func(what string, reached func(limit int64) bool) {
		t.Helper()
		for range 10_000 {
			runtime.GC()
			if reached(debug.SetMemoryLimit(-1)) {
				return
			}
		}
		t.Fatalf("the limit never %s: it is %d MiB", what, debug.SetMemoryLimit(-1)>>20)
	}
	Hold(ctx, Least)
	heap := make([]byte, 2*Least) // never touched, so it takes no real memory
	await("rose", func(limit int64) bool { return limit > int64(len(heap))*9/8 })
	runtime.KeepAlive(heap)
	pointers := make([]*int, Least/2/8) // half the budget, which would fit if it had none
	await("made room for scanning", func(limit int64) bool { return int64(Least)*3/2 < limit && limit < int64(Least)*2 })
	runtime.KeepAlive(pointers)
	await("fell", func(limit int64) bool { return limit == int64(Least)-programBytes })
}
