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
}

type letter struct {
	link host.Link
	body []byte
	at   time.Time
}

// postLong drops the oldest to make room. A caller that still waits for one asks again.
func (a *Ask) postLong(link host.Link, body []byte) {
	o := &a.outbox
	o.letters, o.bytes = append(o.letters, letter{link, body, a.host.Now()}), o.bytes+len(body)
	a.emptyOutbox()
}

func (a *Ask) emptyOutbox() {
	o, now := &a.outbox, a.host.Now()
	o.letters = slices.DeleteFunc(o.letters, func(l letter) bool {
		if a.host.Queued(l.link) < maxQueuedBytes {
			a.host.Send(l.link, host.Frame{Topic: host.TopicCopies, Body: l.body})
		} else if now.Sub(l.at) < retryAfter && o.bytes <= maxOutboxBytes {
			return false
		}
		o.bytes -= len(l.body)
		return true
	})
}
