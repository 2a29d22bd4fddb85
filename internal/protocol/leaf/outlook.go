package leaf

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Only the upstream can tell how large an update will be, and only the leaf how fast it comes.

// An update gets an outlook before each part, while it has over longBytes to go. The leaf trusts its rate after leastTiming.
const longBytes, leastTiming = 16 << 10, time.Second

// Sizer is a [Feed] that can estimate how much of its update [Feed.Next] has yet to return.
type Sizer interface{ BytesLeft() int }

// foretell follows the taking of a part.
func (sv *Server) foretell(s *session) {
	left := len(s.rest)
	if sizer, ok := s.feed.(Sizer); ok {
		left += sizer.BytesLeft()
	}
	if left > longBytes && s.peer.Version >= host.Version12 {
		send(sv.host, s.link, outlook{uint64(left)})
	}
}

// timing is of a long update. Its bytes count from the start of the link.
type timing struct {
	began              time.Time // zero if there is no such update
	fromBytes, toBytes uint64
}

func (c *Client) takeOutlook(l *line, o outlook) {
	if c.beginUpdate(); l.timing.began.IsZero() {
		l.timing = timing{began: c.host.Now(), fromBytes: l.receivedBytes}
	}
	l.timing.toBytes = l.receivedBytes + o.bytes
}

// Progress is that of a long update.
type Progress struct {
	Bytes uint64 // so far
	// BytesPerSec and Left are zero while there is no estimate.
	BytesPerSec float64
	Left        time.Duration
}

// Progress reports false unless a long update is crossing the link.
func (c *Client) Progress() (p Progress, isCrossing bool) {
	l := c.line
	if l == nil || l.timing.began.IsZero() {
		return p, false
	}
	p.Bytes = l.receivedBytes - l.timing.fromBytes
	if took := c.host.Now().Sub(l.timing.began); took >= leastTiming && p.Bytes > 0 {
		p.BytesPerSec = float64(p.Bytes) / took.Seconds()
		left := float64(max(l.timing.toBytes, l.receivedBytes)-l.receivedBytes) / p.BytesPerSec
		p.Left = time.Duration(min(left, maxMilliseconds/1000) * float64(time.Second))
	}
	return p, true
}
