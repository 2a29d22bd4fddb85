package rejoin

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAFetchDialsTheSourceThatHasKeptItsPiece(t *testing.T) {
	const bytesPerSec, rangeBytes = 32_000, 1_000_000
	w := newWorld(t, newHistory(shape{ranges: 1, docsPerRange: 1000, valueBytes: rangeBytes / 1000, changeEvery: 10}, 1), simnet.Config{Path: simnet.LEO})
	source, stranger, ship := w.add(1), w.add(0), w.add(0)
	ship.node.Path.DownlinkBytesPerSec = bytesPerSec
	link := ship.node.Dial(source.node.Addr, host.Live)
	ship.get(1)
	w.until("half of the range", func() bool { return ship.Progress().BytesUnverified > rangeBytes/2 })
	ship.node.Close(link)
	w.Run(2 * idleTimeout)
	source.shelf = stranger.shelf // it has let go of the snapshot

	ship.node.Dial(stranger.node.Addr, host.Live)
	w.until("the rest", func() bool { p := ship.Progress(); return p.BytesFetched > rangeBytes && p.BytesUnverified == 0 })
	if got := ship.node.Received.Total(); got > rangeBytes*5/4 {
		t.Errorf("it received %d bytes", got)
	}
}
