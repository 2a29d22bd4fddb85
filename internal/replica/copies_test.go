package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

// copiesOfAll counts the depots that have all that this one has, as a handover does.
func (d *depot) copiesOfAll(wait time.Duration) (count int) {
	number, beyond := d.store.AllChanges()
	d.AwaitCopies(copies.Needs{Epoch: number, Changes: beyond.Dots(), All: true}, 2, wait, func(n int) { count = n })
	d.await("the count has ended", func() bool { return count > 0 })
	return count
}

func TestADepotThatIsFetchingItsSnapshotAgainIsNoCopyOfIt(t *testing.T) {
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	a.writeBulk()
	a.compactNow()
	awaitCurrent(s...)
	a.world.Run(time.Minute)
	b.node.Crash()
	for _, name := range b.filesEnding(".pack") {
		b.disk.Lose(name)
	}
	b.node.Path.DownlinkBytesPerSec = 20_000
	b.start()
	a.await("they are in touch", func() bool { return len(b.links) > 0 && b.levelWith(a) })
	count := a.copiesOfAll(5 * time.Second)
	if !b.damaged() {
		t.Fatal("the snapshot came too soon")
	} else if count != 1 {
		t.Errorf("%d copies are counted, and the other depot has %+v", count, b.Status(false))
	}
	b.node.Path.DownlinkBytesPerSec = 10_000_000
	awaitCurrent(s...)
	if count := a.copiesOfAll(10 * time.Second); count != 2 {
		t.Errorf("%d copies are counted after the repair", count)
	}
}
