package store_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// piecesSoFar counts the allocations that the merge has made, by their sizes.
func piecesSoFar() map[int64]int64 {
	for range 3 { // the profile lags by two collections
		runtime.GC()
	}
	records := make([]runtime.MemProfileRecord, 100_000)
	n, _ := runtime.MemProfile(records, true)
	inTheMerge := func(pc uintptr) bool { return strings.Contains(runtime.FuncForPC(pc).Name(), "internal/crdt.") }
	pieces := map[int64]int64{}
	for _, r := range records[:n] {
		if r.AllocObjects > 0 && slices.ContainsFunc(r.Stack(), inTheMerge) {
			pieces[r.AllocBytes/r.AllocObjects] += r.AllocObjects
		}
	}
	return pieces
}

func largestPiece(work func()) (bytes int64) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	before := piecesSoFar()
	runtime.MemProfileRate = 1024 // so no large piece is missed
	for range 1000 {              // the old rate decides when the next sample is due
		discarded = make([]byte, 64<<10)
	}
	work()
	for size, count := range piecesSoFar() {
		if count > before[size] {
			bytes = max(bytes, size)
		}
	}
	return bytes
}

var discarded []byte

func TestABusyDocumentIsNeverInMemoryWhole(t *testing.T) {
	measure := func(bookings int) map[string]int64 {
		here := newClaimants(t, 1)[0]
		for i := range bookings {
			here.make(putIfFree(fmt.Sprint("booking/", i), `{}`), plainEdit(api.Increment, "a", `{"n":1}`))
		}
		here.crash()
		here.shows("b") // the judge has now read all that it needs
		return map[string]int64{
			"the first read": largestPiece(func() { here.shows("a") }),
			"the fold":       largestPiece(func() { noError(t, here.compact()) }),
		}
	}
	few, many := measure(1000), measure(4000)
	for what := range few {
		if many[what] > 2*few[what] {
			t.Errorf("%s takes %d bytes in one piece after 1000 bookings, and %d after 4000", what, few[what], many[what])
		}
	}
}
