package replica

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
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
	t.Parallel()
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

func TestADepotThatKnowsOfItsRemovalIsNoCopy(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	awaitCurrent(s...)
	s[1].front.Retire()
	if count := s[0].copiesOfAll(5 * time.Second); count != 1 {
		t.Errorf("%d copies are counted", count)
	}
}

// handDriven keeps frames and jobs, so that the test can choose their order.
type handDriven struct {
	host.Host
	sent [][]byte
	work func(context.Context)
	done func()
}

func (h *handDriven) Send(_ host.Link, f host.Frame) { h.sent = append(h.sent, f.Body) }

func (h *handDriven) GoUrgently(work func(context.Context), done func()) {
	h.work, h.done = work, done
}

func (d *depot) copiesDrivenByHand() (*copies.Copies, *handDriven) {
	h := &handDriven{Host: d.Replica.host}
	d.Replica.host = h
	c := d.newCopies()
	d.Replica.host = h.Host
	c.SetNeighbour(1)
	return c, h
}

// The loop compares clocks, and a job then makes sure of the disk. A repair comes between the two.
func TestADepotIsNoCopyOfWhatItsRepairHasJustDropped(t *testing.T) {
	t.Parallel()
	for _, repairs := range []bool{false, true} {
		s := newSwarm(t, "a", "b")
		a, b := s[0], s[1]
		a.sendEdit(api.Put, "manifest", `{"n":1}`)
		a.await("b has the write", func() bool { return b.shows("manifest") && b.levelWith(a) })
		must(t, b.store.Checkpoint(t.Context()))
		for _, name := range b.filesEnding(".table") {
			must(t, b.disk.SpoilSector(name, 0))
		}
		if _ = b.store.Repairs.Verify(t.Context()); !b.damaged() {
			t.Fatal("the damage went unnoticed")
		}
		asker, there := a.copiesDrivenByHand()
		answerer, back := b.copiesDrivenByHand()
		number, beyond := a.store.AllChanges()
		count := 1
		asker.Await(copies.Needs{Epoch: number, Changes: beyond.Dots(), All: true}, 2, time.Minute, func(n int) { count = n })
		asker.Tick()
		must(t, answerer.Receive(1, there.sent[0]))
		answerer.Tick()
		if repairs {
			must(t, b.store.Repairs.DropDamage())
		}
		back.work(t.Context())
		back.done()
		for _, frame := range back.sent {
			must(t, asker.Receive(1, frame))
		}
		if count > 1 {
			t.Errorf("a handover counts %d copies, and the other depot has %v of %v", count, b.store.Clock(), a.store.Clock())
		}
	}
}
