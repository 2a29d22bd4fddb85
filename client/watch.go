package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const maxEventBytes = 256 << 20

// WatchOptions select what a watch reports.
type WatchOptions struct {
	Prefix string
	Docs   bool   // add each changed document to its event
	After  string // the ID of an event to resume after
	// Fields, if any, are all that is sent of each document. It implies Docs.
	Fields []string
	// Where makes the watch a live query, with a selector as in [api.Search]. Start
	// with nothing on the first event and on each reset: the documents that match
	// follow as changes. One that stops matching comes once more, marked Unmatched.
	Where json.RawMessage
	// Broken, if set, is told why each time the watch loses its connection. The first event on the next is an [api.EventView] or a reset.
	Broken func(error)
}

// Watch yields events until ctx ends or the node refuses, and then one error.
//
// To mirror a prefix, scan it on the first event and again on each
// [api.EventReset], and read the keys that each [api.EventChange] names.
//
// Once begun, a watch outlives any outage of the node: it reconnects for as long
// as it takes, and resumes or yields a reset. Only a client with retries turned
// off gives up.
func (c *Client) Watch(ctx context.Context, opts WatchOptions) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		opts, begun := opts, false
		deadline := time.Now().Add(c.retryFor)
		for attempt := 0; ; attempt++ {
			connected := false
			err := c.follow(ctx, opts, func(event api.Event) bool {
				connected = true
				opts.After = event.ID
				attempt = 0
				if begun && event.Type == api.EventReady {
					event.Type = api.EventView // a resumption is no news, but its view may be
				}
				begun = true
				return yield(event, nil)
			})
			if err == nil {
				return
			}
			if connected && opts.Broken != nil && ctx.Err() == nil {
				opts.Broken(err)
			}
			patient := c.retryFor > 0 && (begun || time.Now().Before(deadline))
			if patient && passing(err) && pause(ctx, backOff(attempt)) {
				continue
			}
			if ctx.Err() != nil {
				err = ctx.Err()
			}
			yield(api.Event{}, err)
			return
		}
	}
}

// follow reads one connection's events. It returns nil only if each says to stop.
func (c *Client) follow(ctx context.Context, opts WatchOptions, each func(api.Event) bool) error {
	params := url.Values{"prefix": {opts.Prefix}, "docs": {strconv.FormatBool(opts.Docs)}}
	if len(opts.Where) > 0 {
		params.Set("where", string(opts.Where))
	}
	if len(opts.Fields) > 0 {
		params.Set("fields", strings.Join(opts.Fields, ","))
	}
	req := get("/v1/watch?" + params.Encode())
	req.patience = maxSilence
	if opts.After != "" {
		req.header = http.Header{}
		req.header.Set("Last-Event-ID", opts.After)
	}
	body, err := c.open(ctx, req)
	if err != nil {
		return err
	}
	defer body.Close()

	// An event's data is one line that repeats its name and id, so the other
	// fields can be skipped. It counts only once its blank line has come.
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, maxEventBytes)
	var data []byte
	for lines.Scan() {
		if rest, ok := bytes.CutPrefix(lines.Bytes(), []byte("data:")); ok {
			data = append(data, rest...)
		} else if len(lines.Bytes()) == 0 && len(data) > 0 {
			var event api.Event
			if err := json.Unmarshal(data, &event); err != nil {
				return fmt.Errorf("decode an event: %w", err)
			}
			if !each(event) {
				return nil
			}
			data = data[:0]
		}
	}
	err = cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
	return fmt.Errorf("%w: the watch broke off: %w", ErrUnreachable, err)
}
