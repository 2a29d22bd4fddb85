package snapshot

import "unsafe"

// gather copies some lists of blocks, with their keys and extents, into one allocation that
// the garbage collector does not look into. A full-size snapshot has 100,000 blocks, and to follow
// their pointers took about 25 ms in every collection, while clients' requests waited. See journal 107.
//
// The collector need not see those pointers, because they all lead into that same allocation,
// which lives for as long as any part of it is in use. So nobody may give one of these
// blocks another key, or another slice of extents. The extents themselves may be changed.
func gather(lists ...[]block) []block {
	count, extents, keyBytes := 0, 0, 0
	for _, list := range lists {
		count += len(list)
		for i := range list {
			extents += len(list[i].cold)
			keyBytes += len(list[i].last)
		}
	}
	if count == 0 {
		return nil
	}
	const wordBytes = 8
	extentsAt := count * int(unsafe.Sizeof(block{}))
	keysAt := extentsAt + extents*int(unsafe.Sizeof(extent{}))
	// The spare word keeps even an empty key at the very end inside the allocation.
	start := unsafe.Pointer(unsafe.SliceData(make([]uint64, (keysAt+keyBytes)/wordBytes+2)))
	blocks := unsafe.Slice((*block)(start), count)[:0]
	for _, list := range lists {
		for _, b := range list {
			key := unsafe.Slice((*byte)(unsafe.Add(start, keysAt)), len(b.last))
			keysAt += copy(key, b.last)
			b.last = unsafe.String(unsafe.SliceData(key), len(key))

			var cold []extent
			if len(b.cold) > 0 {
				cold = unsafe.Slice((*extent)(unsafe.Add(start, extentsAt)), len(b.cold))
				extentsAt += copy(cold, b.cold) * int(unsafe.Sizeof(extent{}))
			}
			b.cold = cold
			blocks = append(blocks, b)
		}
	}
	return blocks
}
