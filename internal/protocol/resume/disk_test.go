package resume

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// receiver has the start of one message.
type receiver struct {
	*Disk
	node     *simnet.Node
	received []byte
}

func (*receiver) LinkUp(host.Link, host.Peer)   {}
func (*receiver) LinkDown(host.Link)            {}
func (*receiver) Receive(host.Link, host.Frame) {}
func (r *receiver) Machine() *simnet.Node       { return r.node }
func (*receiver) Describe() string              { return "" }

func start(t *testing.T, disk *memfs.FS) (*receiver, *simnet.Swarm[*receiver]) {
	world := simnet.NewSwarm[*receiver](t, 1, simnet.Config{})
	r := &receiver{node: world.AddNode("a", "a:1")}
	r.Disk = Open(r.node, disk, slog.New(slog.DiscardHandler))
	for _, found := range r.Register(Updates, func() []Unfinished { return Start("", r.received) }) {
		_, r.received = found.Start()
	}
	r.node.Start(r)
	return r, world
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestOnlyATransferThatLastsIsSavedAndOnlyWhileItDoes(t *testing.T) {
	disk := memfs.New(1)
	r, world := start(t, disk)
	r.received = noise(10 * chunkBytes)
	if world.Run(lookEvery * 3 / 2); len(disk.Files()) > 0 {
		t.Errorf("after one look there is %q", disk.Files())
	}
	world.Run(time.Minute)
	if written := disk.Written(fileName); written < len(r.received) || written > 2*len(r.received) {
		t.Errorf("it has written %d bytes for %d", written, len(r.received))
	}
	r.received = nil
	if world.Run(2 * lookEvery); len(disk.Files()) > 0 {
		t.Errorf("after its end there is %q", disk.Files())
	}
}

func TestAFailedOrDamagedFileGivesLessAndNeverOtherBytes(t *testing.T) {
	message, whole := noise(20*chunkBytes), 0
	for try := range 60 {
		disk := memfs.New(uint64(try))
		r, world := start(t, disk)
		disk.FailAt(try + 1)
		for chunks := 5; chunks <= 20; chunks += 5 {
			r.received = message[:chunks*chunkBytes]
			world.Run(3 * lookEvery)
		}
		disk.Heal()
		if disk.Crash(); try%3 == 0 {
			_ = disk.Zero(fileName, try*500, try*500+3*chunkBytes) // there may be no file
		}
		again, _ := start(t, disk)
		if !bytes.HasPrefix(message, again.received) {
			t.Errorf("try %d finds %d bytes that were never received", try, len(again.received))
		}
		whole += len(again.received) / len(message)
	}
	if whole == 0 || whole == 60 {
		t.Errorf("%d tries of 60 found all", whole)
	}
}
