package transport

import (
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// charge spends n bytes of a frame from the pacer of the direction that it travels in,
// and TCP's acknowledgements from the other. It says how long the frame must wait.
func charge(forward, back *pacer, class host.Class, n int) time.Duration {
	now := time.Now()
	back.note(now, n/bytesPerAckByte)
	if class == host.Live || n <= requestBytes {
		forward.note(now, n)
		return 0
	}
	return forward.reserve(now, n)
}

// pacedAs lets a homecoming's frames through. Their protocol paces them, and here
// they would give way to the differences on the live links, which are less urgent (journal 250).
func pacedAs(class host.Class, topic host.Topic) host.Class {
	if topic == host.TopicHomecoming {
		return host.Live
	}
	return class
}

// pacer is a token bucket for one direction of the node's link. All traffic
// spends from it, but only bulk waits, so bulk gets what live traffic leaves.
// Waiters are served in order of arrival, which shares it fairly among links.
type pacer struct {
	mu          sync.Mutex
	bytesPerSec float64   // 0 lets everything through
	free        time.Time // when all that has been charged will have left
}

func newPacer(linkBytesPerSec int64) *pacer {
	return &pacer{bytesPerSec: linkShare * float64(linkBytesPerSec)}
}

func (p *pacer) setRate(linkBytesPerSec float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytesPerSec = linkShare * linkBytesPerSec
}

// note charges for n bytes that do not wait.
func (p *pacer) note(now time.Time, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	limit := now.Add(maxLiveDebt)
	if !p.free.Before(limit) {
		return
	}
	p.book(now, n)
	if p.free.After(limit) {
		p.free = limit
	}
}

// reserve charges for n bulk bytes, and says how long they must wait.
func (p *pacer) reserve(now time.Time, n int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.book(now, n)
	return p.free.Sub(now)
}

func (p *pacer) book(now time.Time, n int) {
	if earliest := now.Add(-burst); p.free.Before(earliest) {
		p.free = earliest
	}
	if p.bytesPerSec > 0 {
		p.free = p.free.Add(time.Duration(float64(n) / p.bytesPerSec * float64(time.Second)))
	}
}
