package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// maxQueuedBytes closes a link whose sender ignores Queued.
	maxQueuedBytes = 64 << 20
	// recordBytes is the most that one TLS record holds.
	recordBytes = 16 << 10
	// linger is how long a closed link may try to deliver what was queued.
	linger = 5 * time.Second
)

var errRunaway = errors.New("its send queue ran away")

// link is one connection. The goroutine that dialled or accepted it goes on to
// read from it, and owns a second that writes.
type link struct {
	t     *Transport
	id    host.Link
	class host.Class
	ctx   context.Context
	abort context.CancelFunc // drops the connection at once

	wake    chan struct{} // there is something in the outbox
	room    chan struct{} // there is room in the inbox
	closing chan struct{} // closed to ask for an orderly end

	// Guarded by t.mu.
	socket     *socket // nil until the link is up
	inbox      []Event
	inboxBytes int
	unsent     bool // listed in t.unsent
	ended      bool // Down is posted, and nothing may follow it
	dismissed  bool // closed by this node, which wants to hear only Down

	mu          sync.Mutex
	outbox      []host.Frame
	queuedBytes atomic.Int64 // in the outbox or being written
}

func newLink(t *Transport, id host.Link, class host.Class) *link {
	l := &link{
		t: t, id: id, class: class,
		wake:    make(chan struct{}, 1),
		room:    make(chan struct{}, 1),
		closing: make(chan struct{}),
	}
	l.ctx, l.abort = context.WithCancel(t.ctx)
	return l
}

func (l *link) enqueue(frame host.Frame) error {
	if err := checkHeader(frame.Topic, uint64(len(frame.Body))); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	queued := l.queuedBytes.Load() + int64(len(frame.Body)+frameCostBytes*len(l.outbox))
	if queued > maxQueuedBytes {
		return errRunaway
	}
	if l.ctx.Err() == nil { // after a dropped frame, no later one may get through
		l.queuedBytes.Add(int64(len(frame.Body)))
		l.outbox = append(l.outbox, frame)
	}
	return nil
}

// run carries frames until the connection ends, and closes it.
func (l *link) run(conn *tls.Conn, s *socket, peer host.Peer) {
	t := l.t
	s.attach(l)
	t.mu.Lock()
	l.socket = s
	t.post(l, Event{Kind: Up, Peer: &peer})
	t.mu.Unlock()

	var helpers sync.WaitGroup
	helpers.Go(func() {
		// A failed write leaves the reader to deliver what has arrived: it will
		// meet the same failure next.
		if err := l.writeAll(conn); err != nil {
			t.log.Debug("link cannot send", "peer", peer.Name, "error", err)
		}
	})
	helpers.Go(func() {
		l.awaitEnd()
		s.close()
	})
	if err := l.readAll(conn); !errors.Is(err, io.EOF) && l.ctx.Err() == nil {
		t.log.Debug("link failed", "peer", peer.Name, "error", err)
	}
	l.abort()
	helpers.Wait()
}

// awaitEnd returns once the link is aborted, or has lingered long enough.
func (l *link) awaitEnd() {
	select {
	case <-l.closing:
		sleep(l.ctx, linger)
		l.abort()
	case <-l.ctx.Done():
	}
}

func (l *link) readAll(conn *tls.Conn) error {
	r := bufio.NewReader(conn)
	for {
		frame, err := readFrame(r)
		if err != nil {
			return err
		}
		l.t.counters.received[frame.Topic].Add(int64(len(frame.Body)))
		l.t.deliver(l, frame)
	}
}

// writeAll ends an orderly close by shutting only its own direction. Closing the
// socket with bytes unread would reset it, and the last frames could be lost.
func (l *link) writeAll(conn *tls.Conn) error {
	w := bufio.NewWriterSize(conn, recordBytes)
	var batch []host.Frame
	for closing := false; !closing; {
		select {
		case <-l.wake:
		case <-l.closing:
			closing = true
		case <-l.ctx.Done():
			return nil
		}
		l.mu.Lock()
		batch, l.outbox = l.outbox, batch[:0]
		l.mu.Unlock()
		for i, frame := range batch {
			if err := writeFrame(w, frame); err != nil {
				return err
			}
			l.queuedBytes.Add(-int64(len(frame.Body)))
			l.t.counters.sent[frame.Topic].Add(int64(len(frame.Body)))
			batch[i] = host.Frame{}
		}
		if err := w.Flush(); err != nil {
			return err
		}
	}
	return conn.CloseWrite()
}

// sleep reports whether all of d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
