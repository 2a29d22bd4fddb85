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

// recordBytes is the most that one TLS record holds.
const recordBytes = 16 << 10

var errRunaway = errors.New("its send queue ran away")

// link is one connection. The goroutine that dialled or accepted it goes on to
// read from it, and owns a second that writes.
type link struct {
	t     *Transport
	id    host.Link
	class host.Class
	ctx   context.Context
	abort context.CancelFunc // drops the connection at once

	wake    chan struct{} // signalled when there is something in the outbox
	room    chan struct{} // signalled when there is room in the inbox
	closing chan struct{} // closed to ask for an orderly end

	queuedBytes   atomic.Int64 // in the outbox or being written
	departedBytes atomic.Int64

	// Guarded by t.mu.
	socket     *socket // nil until the handshake is done
	inbox      []Event
	inboxBytes int
	outbox     []host.Frame
	unflushed  bool // listed in t.unflushed
	ended      bool // Down is posted, and no event may follow it
	dismissed  bool // closed by this node, which wants to hear only Down
}

// addLink needs t.mu.
func (t *Transport) addLink(class host.Class) *link {
	t.lastID++
	l := &link{
		t:       t,
		id:      t.lastID,
		class:   class,
		wake:    make(chan struct{}, 1),
		room:    make(chan struct{}, 1),
		closing: make(chan struct{}),
	}
	l.ctx, l.abort = context.WithCancel(t.ctx)
	t.links[l.id] = l
	return l
}

// enqueue queues a frame until the next flush. It needs t.mu.
func (l *link) enqueue(frame host.Frame) error {
	if err := checkHeader(frame.Topic, uint64(len(frame.Body))); err != nil {
		return err
	}
	if l.ctx.Err() != nil {
		return nil // once a frame has been dropped, no later one may get through
	}
	queued := l.queuedBytes.Load() + int64(len(frame.Body)+frameCostBytes*len(l.outbox))
	if queued > maxQueuedBytes {
		return errRunaway
	}
	l.outbox = append(l.outbox, frame)
	l.queuedBytes.Add(int64(len(frame.Body)))
	if !l.unflushed {
		l.unflushed = true
		l.t.unflushed = append(l.t.unflushed, l)
	}
	return nil
}

// run carries frames until the connection ends, and closes it.
func (l *link) run(conn *tls.Conn, s *socket, peer host.Peer) {
	t := l.t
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

// awaitEnd returns once the connection is aborted, or has lingered long enough.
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
		l.t.deliver(l, frame)
		// Not reading is how a download is paced: TCP then holds the sender back.
		if wait := l.charge(l.t.down, l.t.up, frame); wait > 0 {
			sleep(l.ctx, wait)
		}
	}
}

// writeAll runs until the link is aborted or closed. It ends an orderly close by
// shutting only its own direction: closing the socket with bytes unread would
// reset the connection, and the last frames could be lost.
func (l *link) writeAll(conn *tls.Conn) error {
	w := bufio.NewWriterSize(conn, recordBytes)
	var spare []host.Frame // an empty outbox, to swap for the full one
	closing := false
	for !closing {
		select {
		case <-l.wake:
		case <-l.closing:
			closing = true
		case <-l.ctx.Done():
			return nil
		}
		l.t.mu.Lock()
		batch := l.outbox
		l.outbox = spare
		l.t.mu.Unlock()

		if err := l.writeBatch(w, batch); err != nil {
			return err
		}
		clear(batch)
		spare = batch[:0]
	}
	return conn.CloseWrite()
}

func (l *link) writeBatch(w *bufio.Writer, batch []host.Frame) error {
	for _, frame := range batch {
		if wait := l.charge(l.t.up, l.t.down, frame); wait > 0 {
			if err := w.Flush(); err != nil {
				return err
			}
			sleep(l.ctx, wait)
		}
		if err := writeFrame(w, frame); err != nil {
			return err
		}
		l.queuedBytes.Add(-int64(len(frame.Body)))
		l.departedBytes.Add(int64(len(frame.Body))) // second, so that no frame counts in both
		l.t.counters.sent[frame.Topic].Add(int64(len(frame.Body)))
	}
	return w.Flush()
}

// charge is for the goroutines of a link that is up.
func (l *link) charge(forward, back *pacer, frame host.Frame) time.Duration {
	if l.socket.isLocal.Load() {
		return 0
	}
	return charge(forward, back, pacedAs(l.class, frame.Topic), len(frame.Body))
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
