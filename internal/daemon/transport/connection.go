package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// connection is one TLS connection, with its main link and any channels. The
// goroutine that dialled or accepted it goes on to read from it, and owns a
// second that writes.
type connection struct {
	t     *Transport
	main  *link
	ctx   context.Context
	abort context.CancelFunc // drops the connection at once

	wake    chan struct{} // signalled when there is something to send
	closing chan struct{} // closed to ask for an orderly end

	// Guarded by t.mu.
	socket    *socket // nil until the handshake is done
	peer      host.Peer
	unflushed bool // listed in t.unflushed
	// bulkTurns lists the bulk links that have frames to send, in the order that they
	// are served. Invariant: a bulk link is listed exactly if its outbox is not empty.
	bulkTurns []*link
	channels  map[uint64]*link // those that have not ended
	opened    uint64           // how many channels this end has opened
}

// addConnection needs t.mu.
func (t *Transport) addConnection(class host.Class) *connection {
	c := &connection{
		t:        t,
		wake:     make(chan struct{}, 1),
		closing:  make(chan struct{}),
		channels: map[uint64]*link{},
	}
	c.ctx, c.abort = context.WithCancel(t.ctx)
	c.main = t.addLink(c, class)
	return c
}

// run carries frames until the connection ends, and closes it.
func (c *connection) run(conn *tls.Conn, s *socket, peer host.Peer) {
	t := c.t
	t.mu.Lock()
	c.socket = s
	c.peer = peer
	t.post(c.main, Event{Kind: Up, Peer: &peer})
	t.mu.Unlock()

	var helpers sync.WaitGroup
	helpers.Go(func() {
		// A failed write leaves the reader to deliver what has arrived: it will
		// meet the same failure next.
		if err := c.writeAll(conn); err != nil {
			t.log.Debug("link cannot send", "peer", peer.Name, "error", err)
		}
	})
	helpers.Go(func() {
		c.awaitEnd()
		s.close()
	})
	if err := c.readAll(conn); !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		t.log.Debug("link failed", "peer", peer.Name, "error", err)
	}
	c.abort()
	helpers.Wait()
}

// awaitEnd returns once the connection is aborted, or has lingered long enough.
func (c *connection) awaitEnd() {
	select {
	case <-c.closing:
		sleep(c.ctx, linger)
		c.abort()
	case <-c.ctx.Done():
	}
}

func (c *connection) readAll(conn *tls.Conn) error {
	r := bufio.NewReader(conn)
	for {
		frame, err := readFrame(r)
		if err != nil {
			return err
		}
		class := c.main.class
		if frame.Topic == topicChannel {
			class = host.Bulk
			err = c.receiveFragment(frame.Body)
		} else {
			c.t.deliver(c.main, frame)
		}
		if err != nil {
			return err
		}
		// Not reading is how a download is paced: TCP then holds the sender back.
		if wait := charge(c.t.down, c.t.up, class, len(frame.Body)); wait > 0 {
			sleep(c.ctx, wait)
		}
	}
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
