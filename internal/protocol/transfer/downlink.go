package transfer

import (
	"cmp"
	"time"
)

const (
	// payloadShare of a link is left once the headers of its packets, and of blocks, have had theirs.
	payloadShare = 0.95
	// A rate that has been found is that of a full link. So it gets only foundShare, which lets the queue drain.
	foundShare = 0.88
	// downlinkBurst is how much unused time requests may make up for. That much of a queue can build up in the modem.
	downlinkBurst = 250 * time.Millisecond
	// With no rate, a node may always ask for unprovenBytes at once, and for trickleBytesPerSec beyond what it has been sent.
	unprovenBytes, trickleBytesPerSec = 128 << 10, 8 << 10
)

// downlink keeps what this node asks for, of all its links together, to the rate that it has been told or has found. A link's window
// alone is of several round trips, all but one of which would stand in the modem's queue, ahead of the site's other traffic.
//
// It is a token bucket. A request is charged what it is expected to bring, which is put right when it ends.
// While there is no rate, each block pays for two more, as in TCP's slow start. The first windows of eight links
// would otherwise be a queue of a minute at 64 kbit/s, before anything could be learnt.
type downlink struct {
	told         float64
	blockBytes   int
	bytesPerSec  float64 // zero if there is no rate
	credit, most float64
}

func newDownlink(bytesPerSec int64, blockBytes int) downlink {
	d := downlink{told: float64(bytesPerSec), blockBytes: blockBytes}
	d.tick(0, 0, 0)
	d.credit = d.most
	return d
}

func (d *downlink) tick(elapsed time.Duration, foundBytesPerSec, inflowPerSec float64) {
	d.bytesPerSec = cmp.Or(payloadShare*d.told, foundShare*foundBytesPerSec)
	if d.most = max(d.bytesPerSec*downlinkBurst.Seconds(), float64(d.blockBytes)); d.bytesPerSec == 0 {
		d.most = unprovenBytes + inflowPerSec
	}
	d.credit = min(d.credit+cmp.Or(d.bytesPerSec, trickleBytesPerSec)*elapsed.Seconds(), d.most)
}

func (d *downlink) hasRoom() bool { return d.credit > 0 }

// charge takes a negative size for a refund. A debt is bounded, since blocks may come that were never asked for.
func (d *downlink) charge(bytes int) { d.credit = max(d.credit-float64(bytes), -8*d.most) }

// noteBlock comes beside the refund of its request.
func (d *downlink) noteBlock(bytes int) {
	if d.bytesPerSec == 0 {
		bytes = -bytes
	}
	d.charge(bytes)
}
