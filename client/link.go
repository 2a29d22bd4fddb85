package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// A link may be slow or dead, and the two look alike to a deadline. So nothing here limits how long
// an answer takes. The kernel gives up on a connection that acknowledges nothing, and we on one that says nothing.

const (
	// deadAfter is how long a connection may leave bytes or probes unacknowledged.
	deadAfter = 25 * time.Second
	// maxSilence is the longest pause within an answer. It is several of a watch's keep-alives.
	maxSilence = 30 * time.Second
	// probeEvery is how often a node that has yet to begin an answer is asked whether it is alive.
	probeEvery = 10 * time.Second
)

// NewDialer returns a dialer whose connections fail within 30 s once their other end is out of reach, as when a firewall has forgotten them.
func NewDialer() *net.Dialer {
	return &net.Dialer{
		Timeout:         10 * time.Second,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: deadAfter * 2 / 5, Interval: deadAfter / 5, Count: 3},
		Control:         limitUnacknowledged,
	}
}

// NewTransport returns the transport that a client has by default, for a caller to adapt and give to [WithHTTPClient].
// It keeps enough idle connections for a busy application. It does not ask for gzip, since
// the node is usually at the same site: across a slow link, clear DisableCompression.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         NewDialer().DialContext,
		TLSHandshakeTimeout: maxSilence,
		MaxIdleConnsPerHost: 256,
		DisableCompression:  true,
		IdleConnTimeout:     90 * time.Second,
	}
}

// silence ends a request that has gone quiet.
type silence struct {
	timer  *time.Timer
	cancel context.CancelCauseFunc
	reads  atomic.Int64             // of a long body
	conn   atomic.Pointer[net.Conn] // nil until the request has one
}

var errSilent = fmt.Errorf("it fell silent: %w", context.DeadlineExceeded)

// endIfSilent gives a request so long to begin its answer, from the last byte that it sent. Zero is for ever.
func endIfSilent(r *http.Request, patience time.Duration) (*http.Request, *silence) {
	ctx, cancel := context.WithCancelCause(r.Context())
	s := &silence{timer: time.AfterFunc(maxSilence, func() { cancel(errSilent) }), cancel: cancel}
	r = r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { s.conn.Store(&got.Conn) }}))
	if s.timer.Stop(); patience == 0 {
		return r, s
	}
	s.timer.Reset(patience)
	if r.ContentLength > longUpload || r.ContentLength < 0 {
		r.Body = upload{r.Body, func() { s.reads.Add(1); s.timer.Reset(patience) }}
	}
	return r, s
}

// longUpload is the least body that is watched as it goes. A watched one costs a packet of its own.
const longUpload = 64 << 10

type upload struct {
	io.ReadCloser
	moved func()
}

func (u upload) Read(b []byte) (int, error) {
	u.moved()
	return u.ReadCloser.Read(b)
}

func (s *silence) end() {
	s.timer.Stop()
	s.cancel(nil)
}

// answer counts only the time that it spends in a read: what its caller takes is not the node's silence.
type answer struct {
	io.ReadCloser
	*silence
	length int64 // or -1 if the node has not said
}

// maxForeseenBytes is the most that is set aside on a node's word.
const maxForeseenBytes = 32 << 20

// readWhole spares a long answer the copies of a buffer that grows.
func readWhole(body io.Reader) ([]byte, error) {
	if a, ok := body.(answer); ok && a.length > 0 && a.length <= maxForeseenBytes {
		whole := bytes.NewBuffer(make([]byte, 0, a.length+bytes.MinRead))
		_, err := whole.ReadFrom(a)
		return whole.Bytes(), err
	}
	return io.ReadAll(body)
}

func (a answer) Read(b []byte) (int, error) {
	a.timer.Reset(maxSilence)
	defer a.timer.Stop()
	return a.ReadCloser.Read(b)
}

func (a answer) Close() error {
	defer a.end()
	return a.ReadCloser.Close()
}
