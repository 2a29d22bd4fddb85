// Package client calls a Tideline node.
//
// A Client speaks to one node, because that is what the promises are about: it
// reads its own writes there, and a retried write takes effect once there.
//
// A request that fails for a passing reason, such as a restart of the node, is
// retried for a while. Each write carries an idempotency key, so this is safe.
// A refusal is an [*api.Error]; branch on it with [api.CodeOf]. After any other
// error, or a status of 500 or more, a write may or may not have taken effect:
// to settle that later, give it a key of your own with [IdempotencyKey].
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const (
	// DefaultRetryFor outlasts a restart of the node.
	DefaultRetryFor = 15 * time.Second
	// maxRetryFor stays well inside the ten minutes for which a node remembers
	// an idempotency key.
	maxRetryFor = 5 * time.Minute

	// answerWithin is how long a node may take to begin an answer.
	answerWithin    = time.Minute + api.MaxWait
	firstBackoff    = 25 * time.Millisecond
	maxBackoff      = time.Second
	maxProblemBytes = 1 << 20
)

// ErrUnreachable marks an error where no whole answer came from the node.
var ErrUnreachable = errors.New("no answer from the node")

// Client is safe for concurrent use.
type Client struct {
	base   string
	token  token
	http   *http.Client
	bulk   codec
	probes *http.Client
	// silences and answers count the outcomes of probes.
	silences, answers *atomic.Int64
	retryFor          time.Duration
	after             string // see [Client.After]
}

// Option configures a [Client].
type Option func(*Client)

// WithHTTPClient sends requests through h, which may trust a private
// certificate authority, say. A Timeout on h would cut watches short.
// If its transport has MaxConnsPerHost, as many more may be opened to ask whether a slow node is alive.
func WithHTTPClient(h *http.Client) Option { return func(c *Client) { c.http = h } }

// WithRetryFor sets how long a failing request is retried, up to five minutes.
// With zero each is sent once, and writes get no idempotency key by default.
func WithRetryFor(d time.Duration) Option {
	return func(c *Client) { c.retryFor = min(d, maxRetryFor) }
}

var defaultHTTP = &http.Client{Transport: NewTransport()}

// New returns a client of the node at a URL such as "http://127.0.0.1:7400".
// It connects when first used.
func New(url string, opts ...Option) *Client {
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	c := &Client{base: strings.TrimRight(url, "/"), http: defaultHTTP, bulk: standardJSON, retryFor: DefaultRetryFor}
	for _, opt := range opts {
		opt(c)
	}
	c.http = c.redirectingSafely(c.http)
	c.probes, c.silences, c.answers = forProbes(c.http), new(atomic.Int64), new(atomic.Int64)
	return c
}

// maxRedirects is the standard library's default.
const maxRedirects = 10

// redirectingSafely returns a copy of h that follows no redirect with another method. After a 301, 302 or 303
// it would send a GET in place of a write, and the document that came back would pass for a receipt.
// Nor does it follow one that would expose the token.
func (c *Client) redirectingSafely(h *http.Client) *http.Client {
	careful := *h
	careful.CheckRedirect = func(next *http.Request, via []*http.Request) error {
		switch {
		case next.Method != via[0].Method, next.Header["Authorization"] != nil && c.token.isExposedAt(next.URL):
			return http.ErrUseLastResponse
		case h.CheckRedirect != nil:
			return h.CheckRedirect(next, via)
		case len(via) >= maxRedirects:
			return http.ErrUseLastResponse
		}
		return nil
	}
	return &careful
}

// After returns a client whose requests are answered only once the node shows a write,
// named by its receipt's Change. So a user who wrote at one depot can read it at another.
// If the write does not arrive, a request fails with unavailable after its retries.
func (c *Client) After(change string) *Client {
	waiting := *c
	waiting.after = change
	return &waiting
}

// request is what is needed to send a request any number of times.
type request struct {
	method string
	path   string // escaped, with any query
	header http.Header
	body   []byte
	// stream, if set, gives each attempt a body in place of that, and its size or -1.
	stream func() (io.Reader, int64)
	// patience is how long the node may take to begin its answer. Zero is for ever.
	patience time.Duration
	earlier  *doubt // nil unless it is a write
	// retryAfter, unless it is nil, is set to the pause that a busy node asks for.
	retryAfter *time.Duration
}

func get(path string) request { return request{method: http.MethodGet, path: path} }

// call sends a request that is safe to repeat, and decodes its answer.
func call[T any](ctx context.Context, c *Client, req request) (answer T, err error) {
	began := time.Now()
	var deadline time.Time
	req.patience = answerWithin
	isWrite := req.header[api.HeaderIdempotencyKey] != nil
	var earlier doubt
	if isWrite {
		ctx, req.earlier = countSendings(ctx, &earlier.sendings), &earlier
	}
	for attempt := 0; ; attempt++ {
		sent := time.Now()
		req.retryAfter = new(time.Duration)
		earlier.tell(req.header)
		if answer, err = callOnce[T](ctx, c, req); isWrite {
			err = earlier.weigh(sent, err)
		}
		if attempt == 0 { // the time counts from here, since a dead connection takes longer to notice than most callers allow
			deadline = time.Now().Add(c.retryFor)
		}
		mayBeForgotten := isWrite && time.Since(began) > maxRetryFor
		if attempt > 0 && api.CodeOf(err) == api.CodeNotFound && req.method == http.MethodDelete && req.header[api.HeaderIdempotencyKey] == nil {
			// A refusal would say that nothing was changed.
			return answer, fmt.Errorf("%w at first, and that attempt may have taken effect; now: %s", ErrUnreachable, err.Error())
		}
		if !passing(err) || !time.Now().Before(deadline) || mayBeForgotten {
			return answer, err
		}
		if !pause(ctx, max(backOff(attempt), *req.retryAfter)) {
			return answer, fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
	}
}

func callOnce[T any](ctx context.Context, c *Client, req request) (answer T, err error) {
	body, err := c.open(ctx, req)
	if err != nil {
		return answer, err
	}
	defer body.Close()
	data, err := readWhole(body)
	if err != nil {
		return answer, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if err := c.codecFor(&answer).unmarshal(data, &answer); err != nil {
		return answer, fmt.Errorf("decode the answer to %s %s: %w", req.method, req.path, err)
	}
	return answer, nil
}

// open sends a request once, and returns the body of a successful answer.
func (c *Client) open(ctx context.Context, req request) (io.ReadCloser, error) {
	resp, err := c.exchange(ctx, req)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// exchange is [Client.open], and returns all of the answer.
func (c *Client) exchange(ctx context.Context, req request) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, req.method, c.base+req.path, bytes.NewReader(req.body))
	if err != nil {
		return nil, fmt.Errorf("make a request to %s: %w", c.base, err)
	}
	if req.stream != nil {
		body, size := req.stream()
		r.Body, r.ContentLength, r.GetBody = io.NopCloser(body), size, nil
	}
	if req.header != nil {
		r.Header = req.header.Clone()
		forbidUnseenRepeats(r.Header)
	}
	if req.body != nil {
		r.Header.Set("Content-Type", "application/json")
	}
	if c.after != "" {
		r.Header.Set(api.HeaderAfter, c.after)
	}
	if err := c.token.addTo(r); err != nil {
		return nil, err
	}
	r, quiet := endIfSilent(req.earlier.retell(r), req.patience)
	stopProbing := c.probeWhileWaiting(quiet)
	resp, err := c.http.Do(r)
	stopProbing()
	if err != nil {
		quiet.end()
	} else {
		resp.Body = answer{resp.Body, quiet, resp.ContentLength}
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusAccepted || resp.StatusCode == http.StatusPartialContent && req.header["Range"] != nil {
		return resp, nil
	}
	defer resp.Body.Close()
	if to, err := resp.Location(); err == nil && resp.StatusCode < http.StatusBadRequest {
		return nil, fmt.Errorf("%s answered a %s with %s, to %s; use the address that it redirects to", c.base, req.method, resp.Status, to.Redacted())
	}
	data, _ := io.ReadAll(io.LimitReader(resp.Body, maxProblemBytes)) // the status is enough to go on
	problem := new(api.Error)
	if json.Unmarshal(data, problem) == nil && problem.Code != "" {
		if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil && problem.Code == api.CodeUnavailable && req.retryAfter != nil {
			*req.retryAfter = min(time.Duration(seconds)*time.Second, c.retryFor)
		}
		return nil, problem
	}
	err = fmt.Errorf("%s answered %s: %.200q", c.base, resp.Status, data)
	if resp.StatusCode >= http.StatusBadGateway { // a proxy that cannot reach it
		err = fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return nil, err
}

// passing reports whether the same request might soon succeed.
func passing(err error) bool {
	switch api.CodeOf(err) {
	case api.CodeJoining, api.CodeRepairing, api.CodeUnavailable, api.CodeOutcomeUnknown:
		return true
	}
	return errors.Is(err, ErrUnreachable)
}

// backOff is the least time before another attempt.
func backOff(attempt int) time.Duration { return min(firstBackoff<<min(attempt, 16), maxBackoff) / 2 }

// pause waits for up to twice the time, so that clients do not return together. It reports false if ctx ends first.
func pause(ctx context.Context, least time.Duration) bool {
	select {
	case <-time.After(least + rand.N(least)):
		return true
	case <-ctx.Done():
		return false
	}
}
