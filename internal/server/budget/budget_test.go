package budget

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/daemon/memory"
)

// granted returns how much clients that each keep so many bytes are given in all, up to a limit.
func granted(b *Budget, each, limit int) (total int, shares []Share) {
	for ; total < limit; total += each {
		share := b.Share()
		err := share.Grow(each)
		if shares = append(shares, share); err != nil {
			break
		}
	}
	return total, shares
}

func TestRequestsGetNoMoreOnALargeMachine(t *testing.T) {
	b := New(32 * memory.Standard)
	if total, _ := granted(b, 30<<20, 4<<30); total > int(memory.Standard) {
		t.Errorf("slow readers were given %d MiB", total>>20)
	}
	const largestBatch = 2 << 20 // fields
	if _, err := b.AwaitWrite(t.Context(), Write{Fields: largestBatch}); err != nil || b.parsed.TryAcquire(largestBatch*fieldBytes) {
		t.Errorf("two of the largest batches may be parsed at once: %v", err)
	}
}

func TestManyModestRequestsHaveABoundToo(t *testing.T) {
	b := New(0)
	for range 2 { // they give it all back
		total, shares := granted(b, modestBytes, 4<<30)
		if total < modestPoolBytes || total > 2*modestPoolBytes {
			t.Errorf("they were given %d MiB", total>>20)
		}
		if small := b.Share(); small.Grow(freeBytes) != nil {
			t.Error("a small request was refused")
		}
		for i := range shares {
			shares[i].Release()
		}
	}
}
