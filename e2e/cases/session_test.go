package cases

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	requestTimeout = 20 * time.Second
	pollEvery      = 50 * time.Millisecond
	maxAnswerBytes = 64 << 20
)

// A session is the connection to a swarm's nodes.
type session struct {
	urls   []string
	client *http.Client
}

// A Call is one HTTP request and its answer.
type Call struct {
	Node         int
	Method, Path string
	Header       map[string]string
	Body         []byte

	Status       int // 0 if no whole answer came
	AnswerHeader map[string]string
	Answer       json.RawMessage
	Error        string
}

func (c *Call) String() string {
	return fmt.Sprintf("[node %d: %s %s %v %.200s -> %d %.600s%s]", c.Node, c.Method, c.Path, c.Header, c.Body, c.Status, c.Answer, c.Error)
}

// A reply is a finished call with its answer parsed.
type reply struct {
	*Call
	Answer
}

func (r reply) ok() bool { return r.Status == http.StatusOK }

// send sends a request once.
func (s *session) send(ctx context.Context, c Call) reply {
	r := reply{Call: &c}
	if err := s.exchange(ctx, &c); err != nil {
		c.Status, c.Error = 0, err.Error()
	}
	_ = decode(c.Answer, &r.Answer) // a case fails by what it then finds missing
	return r
}

func (s *session) exchange(ctx context.Context, c *Call) error {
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
		body = []byte(canonical(string(body)))
	}
	c.Status, c.Answer, c.AnswerHeader = resp.StatusCode, bytes.TrimSpace(body), map[string]string{}
	for _, name := range []string{"Tideline-Epoch", "Tideline-Epoch-Hash", "Tideline-Stale", "ETag", "Allow"} {
		if value := resp.Header.Get(name); value != "" {
			c.AnswerHeader[name] = value
		}
	}
	return nil
}

func (s *session) open(ctx context.Context, c *Call) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, c.Method, s.urls[c.Node]+c.Path, bytes.NewReader(c.Body))
	if err != nil {
		return nil, err
	}
	for name, value := range c.Header {
		req.Header.Set(name, value)
	}
	req.Host = cmp.Or(c.Header["Host"], req.Host)
	return s.client.Do(req)
}

// everyNode calls f for all nodes at once.
func (s *session) everyNode(f func(node int)) {
	var wg sync.WaitGroup
	for node := range s.urls {
		wg.Go(func() { f(node) })
	}
	wg.Wait()
}

func get(node int, path string) Call {
	return Call{Node: node, Method: http.MethodGet, Path: path}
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

func (s *session) statuses(ctx context.Context) []reply {
	all := make([]reply, len(s.urls))
	s.everyNode(func(node int) { all[node] = s.send(ctx, get(node, "/v1/status")) })
	return all
}

// alike returns an error unless all nodes are current, with one epoch and one clock.
func (s *session) alike(ctx context.Context) error { return sameStatus(s.statuses(ctx)) }

func sameStatus(all []reply) error {
	same := true
	var summary []string
	for _, st := range all {
		if !st.ok() || st.Epoch == nil || st.Stale == nil {
			return fmt.Errorf("no status: %v", st.Call)
		}
		same = same && !*st.Stale && *st.Epoch == *all[0].Epoch && st.Clock == all[0].Clock
		summary = append(summary, fmt.Sprintf("node %d is %s in epoch %d with clock %s and alarms %v", st.Node, st.State, st.Epoch.Number, st.Clock, st.Alarms))
	}
	if !same {
		return errors.New(strings.Join(summary, "; "))
	}
	return nil
}

// compact asks the first node to compact until it has.
func (s *session) compact(ctx context.Context, limit time.Duration) error {
	return until(ctx, limit, func() error {
		if r := s.send(ctx, Call{Method: http.MethodPost, Path: "/v1/epochs"}); !r.ok() {
			return fmt.Errorf("compact: %v", r.Call)
		}
		return nil
	})
}

// listing reads all the pages at path.
func (s *session) listing(ctx context.Context, node int, path string) (pages []reply) {
	for after := ""; ; {
		page := s.send(ctx, get(node, path+after))
		pages = append(pages, page)
		if page.Next == nil {
			return pages
		}
		after = "&after=" + url.QueryEscape(*page.Next)
	}
}

// An event is one server-sent event.
type event struct {
	kind, id string
	data     Answer
	keys     []string
}

// stream passes on a watch's events until it breaks, ctx ends, or each returns false.
func (s *session) stream(ctx context.Context, node int, query, lastID string, each func(event) bool) {
	c := get(node, "/v1/watch?"+query)
	if lastID != "" {
		c.Header = map[string]string{"Last-Event-ID": lastID}
	}
	resp, err := s.open(ctx, &c)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	lines := bufio.NewScanner(resp.Body)
	lines.Buffer(nil, maxAnswerBytes)
	var e event
	for resp.StatusCode == http.StatusOK && lines.Scan() {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id":
			e.id = value
		case field == "event":
			e.kind = value
		case field == "data":
			var data struct {
				Answer
				Keys []string
			}
			_ = decode([]byte(value), &data) // an event that names no keys shows as a gap
			e.data, e.keys = data.Answer, data.Keys
		case lines.Text() == "" && e.kind != "":
			if !each(e) {
				return
			}
			e = event{}
		}
	}
}

// route returns the request that makes one kind of edit.
func route(op, key string) (method, path string) {
	if op == "increment" {
		return http.MethodPost, "/v1/increment/" + key
	}
	return map[string]string{"put": http.MethodPut, "patch": http.MethodPatch, "delete": http.MethodDelete}[op], "/v1/docs/" + key
}
