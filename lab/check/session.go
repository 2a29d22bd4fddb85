// Package check drives real nodes through their client APIs alone, and records
// what they answer for package history to judge.
//
// [Local] starts a swarm and mistreats it. [Remote] uses nodes that someone
// else runs and mistreats. [Tables] walks through the documented cases one by one,
// and [Orphans] through the slow ones.
//
// The package was written from the documents, without sight of the store's
// code, and speaks plain net/http so that it shares none with the Go client.
package check

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	requestTimeout = 20 * time.Second
	pollEvery      = 50 * time.Millisecond
	maxAnswerBytes = 64 << 20
)

// A session is the connection to a swarm's nodes, and the record of its use.
type session struct {
	run    history.Run
	token  string
	client *http.Client

	mu    sync.Mutex
	phase history.Phase
	out   *bufio.Writer // keeps its first error for close
}

func newSession(run history.Run, token string, record io.Writer) *session {
	run.Version, run.Began = history.Version, time.Now()
	run.Prefix = fmt.Sprintf("check-%x/", run.Began.UnixMilli())
	s := &session{
		run: run, token: token, phase: history.Load, out: bufio.NewWriter(record),
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}},
	}
	s.record(history.Line{Run: &run})
	return s
}

func (s *session) close() error {
	s.client.CloseIdleConnections()
	if err := s.out.Flush(); err != nil {
		return fmt.Errorf("write the record: %w", err)
	}
	return nil
}

func (s *session) now() time.Duration { return time.Since(s.run.Began) }

func (s *session) enter(phase history.Phase) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.phase = phase
}

func (s *session) record(line history.Line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if line.Call != nil {
		line.Call.Phase = s.phase
	}
	fmt.Fprintln(s.out, history.Canonical(line))
}

// A reply is a finished call with its answer parsed.
type reply struct {
	*history.Call
	history.Answer
}

func (r reply) ok() bool { return r.Status == http.StatusOK }

// do sends a request once, and records it.
func (s *session) do(ctx context.Context, c history.Call) reply {
	r := s.send(ctx, c)
	s.record(history.Line{Call: r.Call})
	return r
}

// send sends a request once, off the record.
func (s *session) send(ctx context.Context, c history.Call) reply {
	r := reply{Call: &c}
	c.Start = s.now()
	if err := s.exchange(ctx, &c); err != nil {
		c.Status, c.Error = 0, err.Error()
	}
	c.End = s.now()
	_ = history.Decode(c.Answer, &r.Answer) // the checker reports answers that do not parse
	return r
}

func (s *session) exchange(ctx context.Context, c *history.Call) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	resp, err := s.open(ctx, c)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
	if err != nil {
		return err
	}
	if !json.Valid(body) {
		body = []byte(history.Canonical(string(body)))
	}
	c.Status, c.Answer, c.AnswerHeader = resp.StatusCode, bytes.TrimSpace(body), map[string]string{}
	for _, name := range []string{"Tideline-Epoch", "Tideline-Epoch-Hash", "Tideline-Stale", "ETag", "Allow"} {
		if value := resp.Header.Get(name); value != "" {
			c.AnswerHeader[name] = value
		}
	}
	return nil
}

func (s *session) open(ctx context.Context, c *history.Call) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, c.Method, s.run.Nodes[c.Node]+c.Path, bytes.NewReader(c.Body))
	if err != nil {
		return nil, err
	}
	for name, value := range c.Header {
		req.Header.Set(name, value)
	}
	req.Host = cmp.Or(c.Header["Host"], req.Host)
	if s.token != "" {
		req.Header.Set("Authorization", "Bearer "+s.token)
	}
	return s.client.Do(req)
}

// insist repeats a request until it has a definite answer, or ctx ends.
func (s *session) insist(ctx context.Context, c history.Call) reply {
	for {
		// An attempt is never cut short: that would look like the node's failure.
		r := s.do(context.WithoutCancel(ctx), c)
		if r.Definite() || !sleep(ctx, 2*pollEvery) {
			return r
		}
	}
}

// everyNode calls f for all nodes at once.
func (s *session) everyNode(f func(node int)) {
	var wg sync.WaitGroup
	for node := range s.run.Nodes {
		wg.Go(func() { f(node) })
	}
	wg.Wait()
}

func get(node int, path string) history.Call {
	return history.Call{Node: node, Method: http.MethodGet, Path: path}
}

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// until polls check for up to limit, and returns its last complaint.
func until(ctx context.Context, limit time.Duration, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		if err := check(); err == nil || !sleep(ctx, pollEvery) {
			return err
		}
	}
}
