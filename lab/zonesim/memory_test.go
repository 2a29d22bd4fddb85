package zonesim

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// It reads the heap, so it does not run beside other tests.
func TestABatchKeepsNoDocumentForEachOfItsEdits(t *testing.T) {
	s := found(t, 1, 1, simnet.LAN, time.Millisecond)
	a := s.depots[0]
	s.must(a.open("a", false))
	a.expect("", "", put(stock, `{"papers":"`+strings.Repeat("x", 900_000)+`"}`))
	var before, during runtime.MemStats
	steps := slices.Repeat([]store.Step{{Key: stock, Op: api.Increment, Doc: []byte(`{"n":1}`)}}, 100)
	steps[99].See = func([]byte) (bool, error) {
		runtime.GC()
		runtime.ReadMemStats(&during)
		return true, nil
	}
	runtime.GC()
	runtime.ReadMemStats(&before)
	batch := &store.Transaction{Steps: steps}
	if a.r.Homes().Transact([]*store.Transaction{batch}); batch.Err != nil || during.HeapAlloc > before.HeapAlloc+40<<20 {
		t.Errorf("the heap went from %d MiB to %d: %v", before.HeapAlloc>>20, during.HeapAlloc>>20, batch.Err)
	}
}

func TestAReadAtTheHomeWaitsForItsTurn(t *testing.T) {
	s, a, _, _ := opened(t)
	a.expect("", "", put(crane, `{}`))
	for range min(8*runtime.NumCPU(), 32) {
		_, err := a.r.Front().AwaitDocumentTurn(ctx)
		s.must(err)
	}
	gone, cancel := context.WithCancel(ctx)
	cancel()
	if _, _, err := a.r.Homes().Read(gone, crane); err == nil {
		t.Error("it was made out of turn")
	}
}
