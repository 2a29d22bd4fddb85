package bench

import (
	"maps"
	"slices"
	"time"
)

// awaitOneClock waits a while for every node to hold the same changes. The marks do not show those that a node
// made as it stopped, which close its running totals. In service the next epoch would be long after them.
func (d *depot) awaitOneClock() {
	const mostTries = 20
	for try := 0; try < mostTries && d.halted == nil; try++ {
		var clock string
		d.step("read the clocks", func() error {
			status, err := d.status(d.ctx)
			clock = status.Clock
			return err
		})
		if len(slices.Compact(slices.Sorted(maps.Values(share(d, "share the clocks", clock))))) <= 1 {
			return
		}
		sleep(d.ctx, time.Second/2)
	}
}
