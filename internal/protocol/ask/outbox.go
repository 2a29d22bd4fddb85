package ask

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// outbox holds long frames until their links have room. Nothing takes a frame back from a link's own queue,
// so a burst would fill a thin one for minutes, with answers that nobody awaits any more.
type outbox struct {
	letters []letter
	bytes   int
	shares  map[host.Link]share
}

// share is the pressing frames that have entered a busy link's queue. They have all left once [host.Host.Departed] is at end.
type share struct {
	bytes int
	end   int64
}

type letter struct {
	link     host.Link
	body     []byte
	at       time.Time
	pressing bool
}

func (a *Ask) isPressing(request []byte) bool {
	return a.cfg.Pressing != 0 && len(request) > 0 && request[0] == a.cfg.Pressing
}

// takeShare finds a pressing frame room in a queue that a backlog of changes may keep full for hours.
func (a *Ask) takeShare(l letter) bool {
	if !l.pressing || !a.routes.isNeighbour(l.link) {
		return false
	}
	s, departed := a.outbox.shares[l.link], a.host.Departed(l.link)
	if departed >= s.end {
		s.bytes = 0
	} else if s.bytes >= maxQueuedBytes {
		return false
	}
	a.outbox.shares[l.link] = share{s.bytes + len(l.body), departed + int64(a.host.Queued(l.link)+len(l.body))}
	return true
}

// postLong drops the oldest to make room. A caller that still waits for one asks again.
func (a *Ask) postLong(link host.Link, body []byte, pressing bool) {
	o := &a.outbox
	o.letters, o.bytes = append(o.letters, letter{link, body, a.host.Now(), pressing}), o.bytes+len(body)
	a.emptyOutbox()
}

func (a *Ask) emptyOutbox() {
	o, now := &a.outbox, a.host.Now()
	o.letters = slices.DeleteFunc(o.letters, func(l letter) bool {
		if a.takeShare(l) || a.host.Queued(l.link) < maxQueuedBytes {
			a.host.Send(l.link, host.Frame{Topic: host.TopicCopies, Body: l.body})
		} else if now.Sub(l.at) < retryAfter && o.bytes <= maxOutboxBytes {
			return false
		}
		o.bytes -= len(l.body)
		return true
	})
}
