// Package resp serves documents by the Redis protocol, so that every language
// already has a client. A hash is a document's top-level fields.
//
// A write is answered only once it is durable. The writes of one pipeline share
// an fsync, and MULTI/EXEC is one batch. Every buffer has a bound, so a client
// that sends too much or stops reading is dropped. docs/redis.md says what
// differs from Redis.
//
// Parsing and encoding are redcon's. Its server is not used, since that buffers
// commands and replies without limit.
package resp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

const (
	// maxConnections bounds the clients served at once. Others wait to be accepted.
	maxConnections = 1024
	acceptBackoff  = 100 * time.Millisecond
)

// Backend is the node behind the protocol. Its methods are called concurrently,
// and return an [*api.Error] for whatever a client should see.
type Backend interface {
	token.Settings
	// AwaitCopies returns how many depots have a write on disk. An empty change means all of this node's.
	AwaitCopies(ctx context.Context, change string, want int, wait time.Duration) (int, error)
	// Look shows each step its document, all from one view.
	Look(steps []store.Step) (api.View, error)
	// Transact is [store.Store.Transact], and returns each transaction's view.
	Transact(transactions []*store.Transaction) []api.View
	Scan(ctx context.Context, q api.Query) (api.Page, error)
	// TimeOfDay is the time by which the node judges deadlines. It may differ from this machine's clock.
	TimeOfDay() time.Time
	Status(ctx context.Context, fullClock bool) (api.Status, error)
}

// Options are all optional.
type Options struct {
	Tokens *token.Set     // if nil, everyone may read and write
	Gate   *token.Gate    // shared with the node's other servers; if nil, one is made from Tokens
	TLS    *tls.Config    // if nil, clients speak in the clear
	Budget *budget.Budget // shared with the node's other servers
	Log    *slog.Logger
}

// Server answers Redis clients.
type Server struct {
	backend Backend
	opts    Options
	cursors *cursors
	gate    *token.Gate
}

// New returns a server of the backend's documents.
func New(backend Backend, opts Options) *Server {
	opts.Log = cmp.Or(opts.Log, slog.Default())
	if opts.Budget == nil {
		opts.Budget = budget.New(0)
	}
	return &Server{backend: backend, opts: opts, cursors: newCursors(), gate: cmp.Or(opts.Gate, token.NewGate(opts.Tokens, backend))}
}

// Serve answers l's clients until ctx ends. It then closes l, and returns once
// the commands already running have been answered.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sessions.Go(func() { s.gate.Follow(ctx) })

	l = netutil.LimitListener(l, maxConnections)
	if s.opts.TLS != nil {
		l = tls.NewListener(l, s.opts.TLS)
	}
	context.AfterFunc(ctx, func() { l.Close() })
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			sessions.Go(func() { s.newSession(ctx, conn).run() })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("serve the Redis protocol on %s: %w", l.Addr(), err)
		default: // out of file descriptors, most likely
			s.opts.Log.Warn("cannot accept a Redis client", "error", err)
			time.Sleep(acceptBackoff)
		}
	}
}
