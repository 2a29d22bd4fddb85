package httpapi

import (
	"net/http"
	"time"

	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// exchange is one request's writer, with the memory that is kept for it until its handler has returned.
type exchange struct {
	http.ResponseWriter
	server  *Server
	request *http.Request
	need    token.Role // of its route
	answer  budget.Share
	author  record.Author
	// awaitsUntil ends its wait for Tideline-After, once that has begun.
	awaitsUntil time.Time
	// beganStale says that a leaf's view was too old when the request began to read. An update may have come since, too late for it.
	beganStale bool
	// These are its parts of [Server.arrivedBodies] and [Server.largeBodies]. A write stays in the queue even if its client hangs up.
	arrivedBytes, bodyBytes int64
}

// Unwrap is for [http.ResponseController].
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

// exchangeOf takes a writer that a handler was given.
func exchangeOf(w http.ResponseWriter) *exchange {
	if marked, ok := w.(gzipAccepted); ok {
		w = marked.ResponseWriter
	}
	return w.(*exchange)
}

// authorizeAgain is for after any wait that a client can draw out, since its token may have been revoked meanwhile.
func (x *exchange) authorizeAgain() error {
	_, err := x.server.authorize(x.request, x.need)
	return err
}

// admit decides whether a successful answer may be sent. It keeps the answer's memory, and that of the documents
// that it was made from, while the client takes it. A write has taken effect by now, so its answer always goes.
func (x *exchange) admit(answer []byte) error {
	if r := x.request; r.Method != http.MethodGet && r.Method != http.MethodHead && !readsByBody(r.URL.Path) {
		return nil
	}
	if err := x.authorizeAgain(); err != nil {
		return err
	}
	return x.answer.Grow(cap(answer) + len(answer))
}

func (x *exchange) end() {
	x.answer.Release()
	x.releaseBody()
}

func (x *exchange) releaseBody() {
	x.keepOfBody(0)
	if x.arrivedBytes > 0 {
		x.server.arrivedBodies.Release(x.arrivedBytes)
		x.arrivedBytes = 0
	}
}

// keepOfBody gives back all but so many bytes of its part of [Server.largeBodies].
func (x *exchange) keepOfBody(bytes int64) {
	if x.bodyBytes > bytes {
		x.server.largeBodies.Release(x.bodyBytes - bytes)
		x.bodyBytes = bytes
	}
}
