package transport

import (
	"errors"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

var errRunaway = errors.New("its send queue ran away")

// link is a [host.Link]: a queue of frames to send, and a queue of events for the
// consumer. It is either the main link of a connection, or a channel inside one.
type link struct {
	id    host.Link
	class host.Class
	conn  *connection
	// channel is the link's number on its connection, or 0 for the main link.
	channel uint64

	room        chan struct{} // signalled when there is room in the inbox
	queuedBytes atomic.Int64  // in the outbox or being written

	// Guarded by Transport.mu.
	inbox      []Event
	inboxBytes int
	outbox     []host.Frame
	ended      bool // Down is posted, and no event may follow it
	dismissed  bool // closed by this node, which wants to hear only Down

	// partial holds the fragments of a channel's frame that have come so far.
	// Only the connection's reader uses it.
	partial []byte
}

// addLink needs t.mu.
func (t *Transport) addLink(c *connection, class host.Class) *link {
	t.lastID++
	l := &link{id: t.lastID, class: class, conn: c, room: make(chan struct{}, 1)}
	t.links[l.id] = l
	return l
}

// enqueue queues a frame until the next flush. It needs t.mu.
func (t *Transport) enqueue(l *link, frame host.Frame) error {
	c := l.conn
	if c.ctx.Err() != nil {
		return nil // once a frame has been dropped, no later one may get through
	}
	queued := l.queuedBytes.Load() + int64(len(frame.Body)+frameCostBytes*len(l.outbox))
	if queued > maxQueuedBytes {
		return errRunaway
	}
	if l.class == host.Bulk && len(l.outbox) == 0 {
		c.bulkTurns = append(c.bulkTurns, l)
	}
	l.outbox = append(l.outbox, frame)
	l.queuedBytes.Add(int64(len(frame.Body)))
	if !c.unflushed {
		c.unflushed = true
		t.unflushed = append(t.unflushed, c)
	}
	return nil
}
