package check

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

// An event is one server-sent event.
type event struct {
	kind, id string
	data     history.Answer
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
				history.Answer
				Keys []string
			}
			_ = history.Decode([]byte(value), &data) // an event that names no keys shows as a gap
			e.data, e.keys = data.Answer, data.Keys
		case lines.Text() == "" && e.kind != "":
			if !each(e) {
				return
			}
			e = event{}
		}
	}
}

// A watch follows the run's prefix at one node, from before the first write.
type watch struct {
	*round
	node   int
	rand   *rand.Rand
	lastID string
	heard  sync.Map // the kinds of event and the keys that have come
}

// follow records events until ctx ends. It keeps hanging up, so as to resume across all that befalls the node.
func (w *watch) follow(ctx context.Context) {
	for {
		connection, hangUp := context.WithTimeout(ctx, between(w.rand, time.Second, 8*time.Second))
		w.stream(connection, w.node, "prefix="+w.run.Prefix, w.lastID, func(e event) bool {
			if e.id != "" {
				w.lastID = e.id
			}
			w.record(history.Line{Notice: &history.Notice{At: w.now(), Node: w.node, Type: e.kind, ID: e.id, Keys: e.keys}})
			w.heard.Store(e.kind, true)
			for _, key := range e.keys {
				w.heard.Store(key, true)
			}
			return true
		})
		hangUp()
		if !sleep(ctx, between(w.rand, pollEvery, time.Second)) {
			return
		}
	}
}

func (w *watch) opened() error { return w.hasHeard("ready") }

func (w *watch) hasHeard(what string) error {
	if _, ok := w.heard.Load(what); !ok {
		return fmt.Errorf("watch node %d: no %s has come", w.node, what)
	}
	return nil
}

// drain waits until the watch has delivered all that happened before the call,
// by writing new keys until it names one. A reset may swallow the first few.
func (w *watch) drain(ctx context.Context) {
	marker := &writer{round: w.round, name: fmt.Sprintf("drain%d", w.node), node: w.node}
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeWithin)
	defer cancel()
	for i := 0; ctx.Err() == nil; i++ {
		key := marker.ownKey(i)
		marker.write(ctx, http.MethodPut, "/v1/docs/"+key, object{}, nil)
		if until(ctx, 5*time.Second, func() error { return w.hasHeard(key) }) == nil {
			return
		}
	}
}
