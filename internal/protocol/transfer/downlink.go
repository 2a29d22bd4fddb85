package transfer

import "time"

const (
	// payloadShare of a link is left once the headers of its packets, and of blocks, have had theirs.
	payloadShare = 0.95
	// downlinkBurst is how much unused time requests may make up for. That much of a queue can build up in the modem.
	downlinkBurst = 250 * time.Millisecond
)

// downlink keeps what this node asks for, of all its links together, to the rate that it has been told. A link's window
// alone is of several round trips, all but one of which would stand in the modem's queue, ahead of the site's other traffic.
//
// It is a token bucket. A request is charged what it is expected to bring, which is put right when it ends.
type downlink struct {
	bytesPerSec  float64 // zero lets everything through
	credit, most float64
}

func newDownlink(bytesPerSec int64, blockBytes int) downlink {
	rate := payloadShare * float64(bytesPerSec)
	most := max(rate*downlinkBurst.Seconds(), float64(blockBytes))
	return downlink{bytesPerSec: rate, credit: most, most: most}
}

func (d *downlink) tick(elapsed time.Duration) {
	d.credit = min(d.credit+d.bytesPerSec*elapsed.Seconds(), d.most)
}

func (d *downlink) hasRoom() bool { return d.bytesPerSec == 0 || d.credit > 0 }

// charge takes a negative size for a refund. A debt is bounded, since blocks may come that were never asked for.
func (d *downlink) charge(bytes int) { d.credit = max(d.credit-float64(bytes), -8*d.most) }
