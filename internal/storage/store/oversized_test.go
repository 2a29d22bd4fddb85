//go:build !race

// The race detector changes what is allocated, and empties pools at random.

package store_test

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

func allocatedBy(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// keepPools makes what a test allocates the same in every run. The pools start empty, and then give back all that is put in them.
// Otherwise a collection, or a move to another processor, costs a new compressor of some megabytes.
func keepPools(t *testing.T) {
	processors := runtime.GOMAXPROCS(1)
	runtime.GC()
	runtime.GC()
	percent := debug.SetGCPercent(-1)
	t.Cleanup(func() {
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(processors)
	})
}

func TestAnOversizedDocumentIsCopiedOnlyAFewTimes(t *testing.T) {
	keepPools(t)
	p := pile{depots: 48, patch: text(1_000_000), sizes: overlay.Options{MemtableBytes: 6 << 20, PieceBytes: 12 << 20}}
	allocated := map[string]int{}
	jsonBytes := p.follow(t, func(name string, do func()) { allocated[name] = allocatedBy(do) })
	// These count garbage too, which unlike the peak does not depend on when the collector runs.
	for name, most := range map[string]float64{
		"merge": 1, "send": 1, "overlay-get": 4, "overlay-scan": 4, "digest": 4, "fold": 9,
		"epoch-get": 5, "epoch-scan": 5, "shrink": 5, "next-fold": 8, "difference": 8, "rebuild": 5,
	} {
		if copies := float64(allocated[name]) / float64(jsonBytes); copies > most {
			t.Errorf("%s allocated %.1f times the document's JSON, and may %v", name, copies, most)
		}
	}
}

func TestSpareBuffersDoNotKeepAnOversizedDocument(t *testing.T) {
	const slack = 4 * crdt.BulkyBytes // a few buffers that are just small enough to keep
	p := pile{depots: 12, patch: members(300_000, 1), sizes: overlay.Options{MemtableBytes: 1}}
	p.follow(t, func(name string, do func()) {
		runtime.GC()
		runtime.GC() // the second empties the pools
		before := liveBytes()
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		do()
		runtime.GC()
		if kept := liveBytes() - before; kept > slack && name != "apply" && name != "rebuild" { // whose results are still in use
			t.Errorf("%s left %d MiB behind", name, kept>>20)
		}
	})
}

func TestTheFieldsOfAnOversizedDocumentAreCopiedOnlyAFewTimes(t *testing.T) {
	const fields = 100_000
	keepPools(t)
	p := pile{depots: 12, patch: members(fields, 1), sizes: overlay.Options{MemtableBytes: 1}}
	allocated := map[string]int{}
	p.follow(t, func(name string, do func()) { allocated[name] = allocatedBy(do) })
	for name, most := range map[string]int{"overlay-get": 750, "overlay-scan": 600, "digest": 600, "fold": 900, "shrink": 300, "rebuild": 950} {
		if each := allocated[name] / fields; each > most {
			t.Errorf("%s allocated %d bytes for each field, and may %d", name, each, most)
		}
	}
}
