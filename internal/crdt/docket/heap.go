package docket

// These keep a binary heap in a slice. Package container/heap would allocate for each item.

func pushHeap[T any](heap []T, it T, isFirst func(a, b T) bool) []T {
	i := len(heap)
	for heap = append(heap, it); i > 0 && isFirst(it, heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = it
	return heap
}

func popHeap[T any](heap []T, isFirst func(a, b T) bool) []T {
	n := len(heap) - 1
	last, i := heap[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && isFirst(heap[child+1], heap[child]) {
			child++
		}
		if !isFirst(heap[child], last) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i] = last
	return heap[:n]
}
