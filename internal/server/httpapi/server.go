package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

// Bounds on what one client can make the server hold, and for how long.
const (
	maxHeaderBytes = 64 << 10
	// bodyTimeout is for a whole request, and for the first runs from the dial.
	// A shorter one for headers closes connections that a client's pool has opened
	// and not yet used, and a write sent at that moment gets no answer.
	bodyTimeout    = 2 * time.Minute
	writeTimeout   = 2 * time.Minute  // to take each piece of an answer
	idleTimeout    = 5 * time.Minute  // between requests
	compactTimeout = 15 * time.Minute // for an epoch to be folded and agreed
	stopGrace      = 5 * time.Second  // for requests in flight when the server stops
)

// The requests on one HTTP/2 connection share a window for the bytes that have yet to be read. It has room
// for them all, with some to spare. Otherwise one that waits for memory would starve the one that holds it.
// A body arrives at one window of its own for each round trip, so this size lets the largest
// beat bodyTimeout across two geostationary hops.
const maxStreams, streamWindowBytes = 100, 256 << 10

// Options configure a [Server]. The zero value is an API for the loopback interface.
type Options struct {
	// Tokens, if not nil, are required of every client.
	Tokens *token.Set
	// Gate is shared with the node's other servers, so that all stop taking a token at once. If it is nil, one is made from Tokens.
	Gate *token.Gate
	// AnyHost lets clients without tokens reach the API under any name, not
	// only a loopback one. Why this and the next are off is said at their flags, in cli/access.go.
	AnyHost bool
	// LocalPages lets pages served from any port of this machine call an API that has no tokens.
	LocalPages bool
	// Dev, if not nil, answers under /dev/, to the admin role.
	Dev http.Handler
	// TLS, if not nil, is spoken by Serve.
	TLS *tls.Config
	// Metrics, if not nil, answers /metrics, to the read role.
	Metrics http.Handler
	// Console, if not nil, answers GET for / and every other path outside the
	// API. It needs no token, so it must serve static files only.
	Console http.Handler
	// Budget is shared with the node's other servers. If it is nil, this one has its own.
	Budget *budget.Budget
	// Refused, if not nil, hears of every problem document that is sent.
	Refused func(api.Code)
	// Stuck, if not nil, fails when the node needs a restart.
	Stuck func() error
	// Leaf is set if the node is one.
	Leaf Leaf
	Log  *slog.Logger
}

// Server is the API of one node.
type Server struct {
	partial Partial
	backend Backend
	opts    Options
	routes  []route
	gate    *token.Gate

	arrivedBodies, largeBodies *semaphore.Weighted // in bytes
	// watches leaves connections for other requests, on a node that has few.
	watches *semaphore.Weighted

	// streams ends the requests that would otherwise never let the server stop.
	streams     context.Context
	stopStreams context.CancelFunc
}

// New returns the API of a backend.
func New(backend Backend, opts Options) *Server {
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	if opts.Budget == nil {
		opts.Budget = budget.New(0)
	}
	s := &Server{partial: asPartial(backend), backend: backend, opts: opts, gate: cmp.Or(opts.Gate, token.NewGate(opts.Tokens, backend))}
	s.arrivedBodies, s.largeBodies = semaphore.NewWeighted(bodyPoolBytes), semaphore.NewWeighted(bodyPoolBytes)
	s.watches = semaphore.NewWeighted(int64(opts.Budget.Connections() * 5 / 8))
	s.streams, s.stopStreams = context.WithCancel(context.Background())
	s.routes = s.table()
	return s
}

// Serve answers requests on l until ctx ends. Then it ends the watches, gives
// other requests a moment to finish, and returns nil. Call it at most once.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	server := &http.Server{
		Handler:        s,
		TLSConfig:      s.opts.TLS,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    bodyTimeout,
		ConnContext:    withConnection,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(s.opts.Log.Handler(), slog.LevelWarn),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreams,
			MaxReceiveBufferPerStream:     streamWindowBytes,
			MaxReceiveBufferPerConnection: (maxStreams + 1) * streamWindowBytes,
		},
	}
	l = limitConnections(l, min(maxConnections, s.opts.Budget.Connections()), s.opts.Budget.Processor)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { s.gate.Follow(s.streams) })
	failed := make(chan error, 1)
	go func() {
		if s.opts.TLS != nil {
			failed <- server.ServeTLS(l, "", "")
		} else {
			failed <- server.Serve(l)
		}
	}()
	select {
	case err := <-failed:
		s.stopStreams()
		return errors.Join(fmt.Errorf("serve the API on %s: %w", l.Addr(), err), server.Close())
	case <-ctx.Done():
	}
	s.stopStreams()
	grace, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		server.Close()
	}
	<-failed
	return nil
}

// openEnded lifts the server's deadline from a request that may rightly take
// long. The context that it returns ends with the request, or when the server stops.
func (s *Server) openEnded(w http.ResponseWriter, r *http.Request) (context.Context, context.CancelFunc) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // fails only if w has none to lift
	ctx, cancel := context.WithCancel(r.Context())
	detach := context.AfterFunc(s.streams, cancel)
	return ctx, func() { detach(); cancel() }
}

// beginAnswer gives the client writeTimeout from now to take what is written. The
// server's own WriteTimeout would count from the request, and so hang up on a
// write that had waited for the disk, with no word of whether it took effect.
func beginAnswer(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// stream writes a long answer. Each piece is sent at once, and a client that
// stops taking them is dropped.
type stream struct {
	w       http.ResponseWriter
	started bool
}

func (s *stream) Write(p []byte) (int, error) {
	// A stream may take hours to send, if the client is slow to take it.
	if err := exchangeOf(s.w).authorizeAgain(); err != nil {
		return 0, err
	}
	s.started = true
	beginAnswer(s.w)
	n, err := writePieces(s.w, p)
	if err != nil {
		return n, err
	}
	return n, http.NewResponseController(s.w).Flush()
}
