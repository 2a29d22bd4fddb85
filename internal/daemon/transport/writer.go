package transport

import (
	"bufio"
	"crypto/tls"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// recordBytes is the most that one TLS record holds.
const recordBytes = 16 << 10

// writer sends a connection's frames. Live frames go at once. Bulk frames go one
// at a time, each when the pacer allows it, and live frames overtake them meanwhile.
type writer struct {
	c     *connection
	out   *bufio.Writer
	spare []host.Frame // an empty outbox, to swap for the full one

	next *bulkFrame // taken from its outbox and charged for, or nil
}

// bulkFrame is a frame of a bulk link, or one fragment of a channel's frame.
type bulkFrame struct {
	host.Frame
	link *link
	more bool      // another fragment of the same frame follows
	due  time.Time // when the pacer lets it go
}

// writeAll runs until the connection is aborted or closed. It ends an orderly close
// by shutting only its own direction: closing the socket with bytes unread would
// reset the connection, and the last frames could be lost.
func (c *connection) writeAll(conn *tls.Conn) error {
	w := &writer{c: c, out: bufio.NewWriterSize(conn, recordBytes)}
	pacing := time.NewTimer(0)
	pacing.Stop()
	defer pacing.Stop()
	closing := c.closing // nil once it has been seen to be closed
	for {
		select {
		case <-c.wake:
		case <-pacing.C:
		case <-closing:
			closing = nil
		case <-c.ctx.Done():
			return nil
		}
		if err := w.writeWhatIsDue(); err != nil {
			return err
		}
		switch {
		case w.next != nil:
			pacing.Reset(time.Until(w.next.due))
		case closing == nil:
			return conn.CloseWrite()
		}
	}
}

// writeWhatIsDue returns when nothing is queued, or the next bulk frame must wait.
func (w *writer) writeWhatIsDue() error {
	for {
		if err := w.writeLive(); err != nil {
			return err
		}
		if w.next == nil {
			w.next = w.takeBulk()
		}
		if w.next == nil || time.Now().Before(w.next.due) {
			return w.out.Flush()
		}
		if err := w.writeBulk(w.next); err != nil {
			return err
		}
		w.next = nil
	}
}

func (w *writer) writeLive() error {
	t, l := w.c.t, w.c.main
	if l.class != host.Live {
		return nil
	}
	t.mu.Lock()
	batch := l.outbox
	l.outbox = w.spare
	t.mu.Unlock()

	for _, frame := range batch {
		charge(t.up, t.down, host.Live, len(frame.Body))
		if err := writeFrame(w.out, frame); err != nil {
			return err
		}
		w.noteSent(l, frame)
	}
	clear(batch)
	w.spare = batch[:0]
	return nil
}

// takeBulk takes the next frame or fragment from the bulk link whose turn it is.
func (w *writer) takeBulk() *bulkFrame {
	c, t := w.c, w.c.t
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(c.bulkTurns) == 0 {
		return nil
	}
	l := shift(&c.bulkTurns)
	next := &bulkFrame{Frame: l.outbox[0], link: l}
	if l.channel != 0 && len(next.Body) > fragmentBytes {
		l.outbox[0].Body = next.Body[fragmentBytes:]
		next.Body = next.Body[:fragmentBytes]
		next.more = true
	} else {
		shift(&l.outbox)
	}
	if len(l.outbox) > 0 {
		c.bulkTurns = append(c.bulkTurns, l)
	}
	next.due = time.Now().Add(charge(t.up, t.down, host.Bulk, len(next.Body)))
	return next
}

func (w *writer) writeBulk(f *bulkFrame) (err error) {
	if f.link.channel == 0 {
		err = writeFrame(w.out, f.Frame)
	} else {
		err = writeFragment(w.out, f)
	}
	w.noteSent(f.link, f.Frame)
	return err
}

func (w *writer) noteSent(l *link, frame host.Frame) {
	l.queuedBytes.Add(-int64(len(frame.Body)))
	w.c.t.counters.sent[frame.Topic].Add(int64(len(frame.Body)))
}
