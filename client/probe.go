package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"time"
)

// forProbes returns a client like h whose requests do not queue for a connection behind h's.
func forProbes(h *http.Client) *http.Client {
	limited, ok := h.Transport.(*http.Transport)
	if !ok || limited.MaxConnsPerHost == 0 {
		return h
	}
	apart, pool := *h, limited.Clone()
	pool.DisableKeepAlives = true // the caller could not close them
	apart.Transport = pool
	return &apart
}

// progress changes for as long as a request's bytes are crossing.
type progress struct {
	reads          int64
	unacknowledged int32
}

func (s *silence) progress() progress {
	p := progress{reads: s.reads.Load()}
	if conn := s.conn.Load(); conn != nil {
		p.unacknowledged = unacknowledged(*conn)
	}
	return p
}

// hasMovedSince reports whether the request's bytes are still crossing. One that waited for a connection may have only
// just been sent, so even a paused node's kernel gets time to acknowledge it. Otherwise it would be spared two more probes.
func (s *silence) hasMovedSince(before progress, wait func()) bool {
	if before.unacknowledged == 0 && s.progress().unacknowledged > 0 {
		wait()
	}
	return s.progress() != before
}

func awaitAcknowledgement() { time.Sleep(time.Second) }

// probeWhileWaiting ends a request whose node answers nothing else either. A paused node's kernel still acknowledges, and a busy one may rightly take minutes.
// A request that is still crossing is spared, since on a thin link it holds up the probe itself.
func (c *Client) probeWhileWaiting(request *silence) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background()) // the request's trace would count each probe as a sending
	timer := time.AfterFunc(probeEvery, func() {
		for ticks := time.Tick(probeEvery); ctx.Err() == nil; {
			if before := request.progress(); c.isSilent(ctx) && !request.hasMovedSince(before, awaitAcknowledgement) {
				request.cancel(errSilent)
				return
			}
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

// isSilent times each step that is the node's to take, and not the wait for a connection, unless the probes ahead have found it silent.
func (c *Client) isSilent(ctx context.Context) bool {
	const patience = maxSilence - probeEvery
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(patience, func() {
		c.silences.Add(1)
		cancel(errSilent)
	})
	defer timer.Stop()
	silences, answers := c.silences.Load(), c.answers.Load()
	queued := time.AfterFunc(patience, func() {
		for ticks := time.Tick(time.Second); c.silences.Load() == silences || c.answers.Load() != answers; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
		cancel(errSilent)
	})
	defer queued.Stop()
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:           func(string) { timer.Stop() },
		TLSHandshakeStart: func() { timer.Reset(patience) },
		GotConn:           func(httptrace.GotConnInfo) { timer.Reset(patience) },
	})
	if probe, err := http.NewRequestWithContext(traced, http.MethodGet, c.base+"/healthz", nil); err == nil {
		if resp, err := c.probes.Do(probe); err == nil {
			c.answers.Add(1)
			resp.Body.Close()
		}
	}
	return errors.Is(context.Cause(ctx), errSilent)
}
