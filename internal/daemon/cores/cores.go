// Package cores counts the cores that the process can keep busy, and shares them between the node and its clients.
package cores

import (
	"math"
	"runtime"
	"sync"

	"go.uber.org/automaxprocs/maxprocs"
)

// Count is the machine's cores, or the container's quota if that is less. The runtime's own
// count will not do, since it takes a quota of one core for two, and the node raises it.
var Count = sync.OnceValue(func() int {
	count := runtime.NumCPU()
	undo, _ := maxprocs.Set(maxprocs.RoundQuotaFunc(func(quota float64) int { // one that cannot be read limits nothing
		count = min(count, int(math.Ceil(quota)))
		return count
	}))
	undo()
	return count
})
