package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
)

// countSendings counts on the connection, since net/http sends a request that has an idempotency key again by itself.
func countSendings(ctx context.Context, sendings *atomic.Int32) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sendings.Add(1) }})
}

// doubt follows the attempts at one write, so that no refusal says that nothing happened if an earlier one may have taken effect.
type doubt struct {
	sendings atomic.Int32 // in the present attempt
	raised   bool
}

// weigh takes the outcome of an attempt, and returns that of the write so far.
func (d *doubt) weigh(err error) error {
	sendings, code := d.sendings.Swap(0), api.CodeOf(err)
	failure, _ := errors.AsType[*net.OpError](err)
	neverLeft := sendings == 0 && failure != nil && failure.Op == "dial"
	if sendings > 1 || code == api.CodeOutcomeUnknown || code == api.CodeUnavailable || errors.Is(err, ErrUnreachable) && !neverLeft {
		d.raised = true
	}
	if d.raised && ignoresTheKey(code) {
		return api.Errorf(api.CodeOutcomeUnknown, "an earlier attempt may have taken effect; now: %v", err)
	}
	return err
}

// ignoresTheKey reports whether a refusal is made with no look at what became of the write's idempotency key.
func ignoresTheKey(code api.Code) bool {
	denied := code != "" && (code.Status() == http.StatusUnauthorized || code.Status() == http.StatusForbidden)
	return denied || code == api.CodeHomeUnreachable || code == api.CodeHomeClosed
}
