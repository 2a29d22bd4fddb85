package ask

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// outbox holds long frames until the uplink gives them a turn. Nothing takes a frame back from a link's own queue,
// so a burst would fill a thin one for minutes, with answers that nobody awaits any more.
type outbox struct {
	trays  []*tray
	bytes  int
	shares map[host.Link]share
}

// tray is the letters of one class for one link, oldest first.
type tray struct {
	link    host.Link
	class   uplink.Class
	queue   *uplink.Queue
	letters []letter
	usedAt  time.Time
}

// share is the pressing frames that have entered a busy link's queue. They have all left once [host.Host.Departed] is at end.
type share struct {
	bytes int
	end   int64
}

type letter struct {
	body     []byte
	at       time.Time
	pressing bool
}

// subject is the first byte of a request, which also holds for its answer. A search has zero.
type subject byte

func subjectOf(request []byte) subject {
	if len(request) == 0 {
		return 0
	}
	return subject(request[0])
}

// classOf says which of the uplink's queues a frame must wait in, if any.
func (a *Ask) classOf(about subject, body []byte) (class uplink.Class, waits bool) {
	if class, isBulk := a.cfg.Bulk[byte(about)]; isBulk {
		return class, len(body) > shortBulkBytes
	}
	return uplink.Answers, len(body) > shortBytes
}

// takeShare finds a pressing frame room in a queue that a backlog of changes may keep full for hours.
func (a *Ask) takeShare(link host.Link, l letter) bool {
	if !l.pressing || !a.routes.isNeighbour(link) {
		return false
	}
	s, departed := a.outbox.shares[link], a.host.Departed(link)
	if departed >= s.end {
		s.bytes = 0
	} else if s.bytes >= maxPressingBytes {
		return false
	}
	a.outbox.shares[link] = share{s.bytes + len(l.body), departed + int64(a.host.Queued(link)+len(l.body))}
	return true
}

func (a *Ask) postLong(link host.Link, class uplink.Class, about subject, body []byte) {
	t, now := a.trayFor(link, class), a.host.Now()
	t.letters = append(t.letters, letter{body, now, about != 0 && byte(about) == a.cfg.Pressing})
	t.usedAt = now
	a.outbox.bytes += len(body)
	t.queue.Wake()
	a.cfg.Uplink.Serve()
	a.tendTray(t, now)
}

func (a *Ask) trayFor(link host.Link, class uplink.Class) *tray {
	for _, t := range a.outbox.trays {
		if t.link == link && t.class == class {
			return t
		}
	}
	t := &tray{link: link, class: class}
	t.queue = a.cfg.Uplink.Queue(link, class, func(int) (int, bool) {
		if len(t.letters) == 0 {
			return 0, false
		}
		next := t.letters[0]
		t.letters = slices.Delete(t.letters, 0, 1)
		a.sendLetter(link, next)
		return len(next.body), len(t.letters) > 0
	})
	a.outbox.trays = append(a.outbox.trays, t)
	return t
}

func (a *Ask) sendLetter(link host.Link, l letter) {
	a.outbox.bytes -= len(l.body)
	a.host.Send(link, host.Frame{Topic: host.TopicCopies, Body: l.body})
}

// tendTray sends the pressing letters that have room, and drops the oldest of the others if they are stale, or too many.
// A caller that still waits for one asks again.
func (a *Ask) tendTray(t *tray, now time.Time) {
	staleAfter := retryAfter
	if class, isBulk := a.cfg.Bulk[a.cfg.Apart]; isBulk && class == t.class {
		staleAfter = apartPatience
	}
	t.letters = slices.DeleteFunc(t.letters, func(l letter) bool {
		switch {
		case a.takeShare(t.link, l):
			a.sendLetter(t.link, l)
			t.queue.Charge(len(l.body))
		case now.Sub(l.at) >= staleAfter || a.outbox.bytes > maxOutboxBytes:
			a.outbox.bytes -= len(l.body)
		default:
			return false
		}
		return true
	})
}

// tendOutbox keeps an empty tray for a while, so that an exchange does not get a fresh turn with each frame.
func (a *Ask) tendOutbox(now time.Time) {
	a.outbox.trays = slices.DeleteFunc(a.outbox.trays, func(t *tray) bool {
		a.tendTray(t, now)
		isIdle := now.Sub(t.usedAt) > 2*retryAfter && len(t.letters) == 0
		if isIdle {
			t.queue.Sleep()
		}
		return isIdle
	})
}
