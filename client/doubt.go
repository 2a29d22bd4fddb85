package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// forbidUnseenRepeats spells the idempotency key's name in lower case, which means the same to a node. If net/http
// found it, it would repeat the request by itself when a used connection breaks, and not say when it was first sent.
func forbidUnseenRepeats(h http.Header) {
	if key := h[api.HeaderIdempotencyKey]; key != nil {
		delete(h, api.HeaderIdempotencyKey)
		h[strings.ToLower(api.HeaderIdempotencyKey)] = key
	}
}

// countSendings counts on the connection, since a caller's own transport may send a request again by itself.
func countSendings(ctx context.Context, sendings *atomic.Int32) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sendings.Add(1) }})
}

// doubt follows the attempts at one write, so that no refusal says that nothing happened if an earlier one may have taken effect.
type doubt struct {
	sendings atomic.Int32 // in the present attempt
	since    time.Time    // when the first such attempt began, or zero
}

// tell has the next attempt refused by a node that may have forgotten the key, or has lost its disk meanwhile.
func (d *doubt) tell(h http.Header) {
	if !d.since.IsZero() {
		ago := max(time.Since(d.since), time.Since(d.since.Round(0))) // the steady clock stands still while a machine is suspended
		h.Set(api.HeaderFirstSent, ago.Round(time.Millisecond).String())
	}
}

// retell brings what tell said up to date once there is a connection, since a dial can outlast the replacement of a disk.
func (d *doubt) retell(r *http.Request) *http.Request {
	if d == nil || d.since.IsZero() {
		return r
	}
	return r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { d.tell(r.Header) }}))
}

// weigh takes the outcome of an attempt, and returns that of the write so far.
func (d *doubt) weigh(began time.Time, err error) error {
	sendings, code := d.sendings.Swap(0), api.CodeOf(err)
	failure, _ := errors.AsType[*net.OpError](err)
	neverLeft := sendings == 0 && failure != nil && failure.Op == "dial"
	unknown := sendings > 1 || code == api.CodeOutcomeUnknown || code == api.CodeUnavailable || errors.Is(err, ErrUnreachable) && !neverLeft
	if unknown && d.since.IsZero() {
		d.since = began
	}
	if !d.since.IsZero() && ignoresTheKey(code) {
		return api.Errorf(api.CodeOutcomeUnknown, "an earlier attempt may have taken effect; now: %v", err)
	}
	return err
}

// ignoresTheKey reports whether a refusal is made with no look at what became of the write's idempotency key.
func ignoresTheKey(code api.Code) bool {
	denied := code != "" && (code.Status() == http.StatusUnauthorized || code.Status() == http.StatusForbidden)
	return denied || code == api.CodeHomeUnreachable || code == api.CodeHomeClosed
}
