package superseded

import (
	"cmp"
	"sync"
	"time"
)

// pace is how large a piece the way to one depot carries promptly. A piece that is
// slow is sent again, by another route, and the copies share the same uplink. On a thin
// one, large pieces would so crowd each other out that none arrived in time.
type pace struct {
	mu       sync.Mutex
	bytes    int
	quickest time.Duration // about the round trip alone
}

func (p *pace) pieceBytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.bytes, leastPieceBytes)
}

// note learns from a piece and its reply, which had so many bytes between them.
func (p *pace) note(bytes int, took time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.bytes = leastPieceBytes
		return
	}
	p.quickest = min(cmp.Or(p.quickest, took), took)
	was := cmp.Or(p.bytes, leastPieceBytes)
	if was == probeBytes {
		if bytes < leastPieceBytes { // and not that of another exchange, which was under way
			p.bytes, p.quickest = leastPieceBytes, took
		}
		return
	}
	if bytes < was { // a short one says little about the bandwidth
		return
	}
	fits := float64(bytes) * pieceTime.Seconds() / max(took-p.quickest, time.Millisecond).Seconds()
	if fits < leastPieceBytes { // the link is very thin, or the route has grown longer
		p.bytes = probeBytes
		return
	}
	p.bytes = int(min(fits, float64(2*was), maxPieceBytes))
}

func (l *List) paceTo(depot string) *pace {
	p, _ := l.paces.LoadOrStore(depot, new(pace))
	return p.(*pace)
}
