package uplink

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
)

// A Source sends its next piece on its link, of about mostBytes if it can choose, and returns the piece's size.
// That is zero if none is ready. It is asked again later for as long as it reports more.
type Source func(mostBytes int) (sentBytes int, more bool)

// Queue is one class of bulk data on one link. The data stays with its source until its turn comes,
// so whatever has been cancelled or overtaken meanwhile costs nothing.
type Queue struct {
	// Window, if set, bounds what is on its way. The owner gives it the receiver's receipts.
	// The queue counts each piece in it once the source has returned.
	Window *window.Window
	// Share, from 0 to 1, scales the class's weight.
	Share float64

	uplink *Uplink
	link   host.Link
	class  Class
	source Source
	// turn orders the queues: it grows with the bytes sent, and the lowest goes next.
	turn float64
	// isLocal is as the host last said. Such a queue spends nothing, and needs no turn.
	isLocal bool
	isAwake bool // Invariant: it is then listed in Uplink.awake.
}

// Queue returns a queue that is asleep. While it is, the uplink keeps nothing of it.
func (u *Uplink) Queue(link host.Link, class Class, source Source) *Queue {
	return &Queue{Share: 1, uplink: u, link: link, class: class, source: source}
}

// Wake says that the source has something to send. That leaves in a later [Uplink.Serve].
func (q *Queue) Wake() {
	if !q.isAwake {
		q.isAwake, q.isLocal = true, q.uplink.host.IsLocal(q.link)
		q.uplink.awake = append(q.uplink.awake, q)
	}
}

// Sleep says that it has nothing, as when its link has gone.
func (q *Queue) Sleep() {
	if q.isAwake {
		q.isAwake = false
		q.uplink.awake = slices.DeleteFunc(q.uplink.awake, func(other *Queue) bool { return other == q })
	}
}

// Rush sends up to so many bytes at once, out of turn, if the window is open. It is for a message so short that it should go as live changes do.
func (q *Queue) Rush(bytes int) {
	for sent := 1; bytes > 0 && sent > 0 && q.isOpen(); bytes -= sent {
		sent = q.pull(bytes)
	}
}

// Charge counts bytes that the owner has sent out of turn.
func (q *Queue) Charge(bytes int) {
	u := q.uplink
	if u.roomOn(q.link).unsentBytes += bytes; q.isLocal {
		return
	}
	if u.capacity != 0 {
		u.credit -= float64(bytes)
	}
	q.turn = max(q.turn, u.servedUpTo) + float64(bytes)/(weights[q.class]*q.Share)
}

func (q *Queue) isOpen() bool { return q.Window == nil || q.Window.IsOpen(q.uplink.host.Now()) }

// mayGo reports that the bucket, its window and its link all have room.
func (q *Queue) mayGo() bool {
	u := q.uplink
	return (u.hasSpare() || q.isLocal) && q.isOpen() && u.host.Queued(q.link) < u.roomOn(q.link).bytes
}

// pull has the source send one piece.
func (q *Queue) pull(mostBytes int) int {
	if q.Window != nil {
		mostBytes = min(mostBytes, q.Window.PieceBytes())
	}
	sent, more := q.source(mostBytes)
	if !more {
		q.Sleep()
	}
	if sent == 0 {
		return 0
	}
	if q.Window != nil {
		q.Window.NoteSent(sent, q.uplink.host.Now())
	}
	q.Charge(sent)
	return sent
}
