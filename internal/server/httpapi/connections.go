package httpapi

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/cores"
)

// maxConnections is well over the number that may watch. Tests change it.
var maxConnections = 16 << 10

// leastIdle lets a connection send its first request, or take the end of an answer, before it has to give way.
const leastIdle = time.Second

// connections is a listener that bounds how many are open. At the bound, the one that has gone longest without an
// authorised request gives way, so neither a stranger nor a client's pool can shut others out. If all are in use, others wait.
type connections struct {
	net.Listener
	slots chan struct{}
	// processor may be nil.
	processor *cores.Share
	ctx       context.Context
	cancel    context.CancelFunc

	mu   sync.Mutex
	idle list.List // of *connection, the oldest first
}

func limitConnections(l net.Listener, most int, processor *cores.Share) *connections {
	all := &connections{Listener: l, slots: make(chan struct{}, most), processor: processor}
	all.ctx, all.cancel = context.WithCancel(context.Background())
	return all
}

func (all *connections) Close() error {
	all.cancel()
	return all.Listener.Close()
}

func (all *connections) Accept() (net.Conn, error) {
	conn, err := all.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !all.takeSlot() {
		conn.Close()
		return nil, net.ErrClosed
	}
	c := &connection{Conn: conn, all: all}
	c.count(0)
	return c, nil
}

// takeSlot fails only if the listener is closed.
func (all *connections) takeSlot() bool {
	for {
		select {
		case all.slots <- struct{}{}:
			return true
		default:
		}
		if c := all.idlest(); c != nil {
			c.Close()
		}
		select {
		case all.slots <- struct{}{}:
			return true
		case <-all.ctx.Done():
			return false
		case <-time.After(leastIdle / 10):
		}
	}
}

// idlest returns the connection that must give way, if any must.
func (all *connections) idlest() *connection {
	all.mu.Lock()
	defer all.mu.Unlock()
	if first := all.idle.Front(); first != nil {
		if c := first.Value.(*connection); time.Since(c.idleSince) >= leastIdle {
			return c
		}
	}
	return nil
}

type connection struct {
	net.Conn
	all *connections

	// The listener's lock guards these.
	requests  int // HTTP/2 carries several at once
	closed    bool
	idleSince time.Time
	inIdle    *list.Element
}

// Read gives way before anything is parsed, since a flood can fill a core with its refusals alone.
func (c *connection) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.all.processor.GiveWay()
	}
	return n, err
}

// count adds to its requests in hand.
func (c *connection) count(requests int) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.leaveIdle()
	if c.requests += requests; c.requests == 0 && !c.closed {
		c.idleSince, c.inIdle = time.Now(), c.all.idle.PushBack(c)
	}
}

func (c *connection) leaveIdle() {
	if c.inIdle != nil {
		c.all.idle.Remove(c.inIdle)
		c.inIdle = nil
	}
}

func (c *connection) Close() error {
	err := c.Conn.Close()
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if c.leaveIdle(); !c.closed {
		c.closed = true
		<-c.all.slots
	}
	return err
}

// CloseWrite lets the server end an answer cleanly, when it hangs up on a body that it has not read.
func (c *connection) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

type connectionKey struct{}

// withConnection is an [http.Server.ConnContext].
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// keepConnection spares a request's connection from giving way, until done is called.
func keepConnection(request context.Context) (done func()) {
	c, ok := request.Value(connectionKey{}).(*connection)
	if !ok { // some other server has the handler
		return func() {}
	}
	c.count(1)
	return func() { c.count(-1) }
}
