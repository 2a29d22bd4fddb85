package replica

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

// handHost keeps frames and jobs, so that the test can choose their order.
type handHost struct {
	host.Host
	sent [][]byte
	job  func()
}

func (h *handHost) Send(_ host.Link, f host.Frame) { h.sent = append(h.sent, f.Body) }

func (h *handHost) GoUrgently(work func(context.Context), done func()) {
	h.job = func() { work(context.Background()); done() }
}

func (d *depot) copiesByHand() (*copies.Copies, *handHost) {
	h := &handHost{Host: d.Replica.host}
	d.Replica.host = h
	c := d.newCopies()
	d.Replica.host = h.Host
	c.SetNeighbour(1)
	return c, h
}

// The loop compares clocks, and a job then makes sure of the disk. A repair comes between the two.
func TestBugARepairBetweenTheQuestionAndTheSync(t *testing.T) {
	for _, repairFirst := range []bool{false, true} {
		s := newSwarm(t, "a", "b")
		a, b := s[0], s[1]
		a.sendEdit(api.Put, "manifest", `{"n":1}`)
		a.await("b has the write", func() bool { return b.shows("manifest") && b.levelWith(a) })
		must(t, b.store.Checkpoint(t.Context()))
		for _, name := range b.filesEnding(".table") {
			must(t, b.disk.SpoilSector(name, 0))
		}
		if _ = b.store.Verify(t.Context()); !b.damaged() {
			t.Skip("no tests to run: the damage went unnoticed")
		}
		asker, there := a.copiesByHand()
		answerer, back := b.copiesByHand()
		number, beyond := a.store.AllChanges()
		count := 1
		asker.Await(copies.Needs{Epoch: number, Changes: beyond.Dots(), All: true}, 2, time.Minute, func(n int) { count = n })
		asker.Tick()
		must(t, answerer.Receive(1, there.sent[0]))
		answerer.Tick()
		if repairFirst {
			must(t, b.store.DropDamage())
		}
		back.job()
		for _, frame := range back.sent {
			must(t, asker.Receive(1, frame))
		}
		if count > 1 && !b.levelWith(a) {
			t.Errorf("a handover counts %d copies, though the other depot has dropped the write: it has %v of %v", count, b.store.Clock(), a.store.Clock())
		}
	}
}
