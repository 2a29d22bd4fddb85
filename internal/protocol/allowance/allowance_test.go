package allowance

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// A spender takes an update whenever it may. Its sizes are uneven, it also writes, and it restarts and loses its link.
func TestEachMonthEndsOnItsBudget(t *testing.T) {
	const budget = 60e9
	rng := rand.New(rand.NewPCG(1, 2))
	now, _ := MonthOf(time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC))
	a := New(budget)
	for range 12 {
		start, end := MonthOf(now)
		var used, halfway int64
		for ; now.Before(end); now = now.Add(time.Minute) {
			if rng.IntN(2000) == 0 {
				a = New(budget)
			}
			if a.Note(now, used); a.Wait() == 0 && (now.Day() < 20 || now.Day() > 23) {
				used += int64(rng.ExpFloat64() * 20e6)
			}
			if used += 100_000; now.Sub(start) <= end.Sub(now) {
				halfway = used
			}
		}
		if math.Abs(float64(used)/budget-1) > 0.01 || math.Abs(float64(halfway)/budget-0.5) > 0.01 {
			t.Errorf("in %v it used %d bytes, and %d in the first half", start.Month(), used, halfway)
		}
	}
}

func TestTheForecastLeavesOutAFirstFetch(t *testing.T) {
	start, end := MonthOf(time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC))
	for budget, want := range map[int64]float64{0: 1e9 + 1000*end.Sub(start).Seconds(), 2e9: 2e9} {
		a := New(budget)
		a.Note(start, 0)
		a.Note(start, 1e9)
		a.Spread()
		for second := range int64(600) {
			a.Note(start.Add(time.Duration(second)*time.Second), 1e9+1000*second)
		}
		if got := float64(a.ForecastBytes()); math.Abs(got/want-1) > 0.001 {
			t.Errorf("with a budget of %d the forecast is %g, want %g", budget, got, want)
		}
	}
}
