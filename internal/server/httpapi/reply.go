package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/tidewater-freight/tideline/api"
)

// Header values shared by all answers, to spare an allocation each.
var (
	jsonType    = []string{"application/json"}
	problemType = []string{"application/problem+json"}
	noStore     = []string{"no-store"}
	booleans    = map[bool][]string{false: {"false"}, true: {"true"}}
)

// send writes a whole answer. A client that has gone needs no report.
func send(w http.ResponseWriter, status int, contentType []string, body []byte) {
	if x := exchangeOf(w); status == http.StatusOK {
		if err := x.admit(body); err != nil {
			w.Header().Del("Etag")
			x.server.refuse(x, x.request, err)
			return
		}
	}
	h := w.Header()
	if _, accepted := w.(gzipAccepted); accepted && len(body) >= minGzipBytes {
		h.Set("Content-Encoding", "gzip")
		body = gzipped(body)
	}
	h["Content-Type"] = contentType
	h["Cache-Control"] = noStore
	h["Content-Length"] = []string{strconv.Itoa(len(body))}
	beginAnswer(w)
	w.WriteHeader(status)
	_, _ = writePieces(w, body)
}

// writePieces renews the client's time to take an answer as that goes.
func writePieces(w http.ResponseWriter, body []byte) (written int, _ error) {
	for piece := range slices.Chunk(body, answerPieceBytes) {
		n, err := w.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		if len(piece) == answerPieceBytes {
			beginAnswer(w)
		}
	}
	return written, nil
}

// answerPieceBytes must be taken within each writeTimeout, which a link of 10 kbit/s can do.
const answerPieceBytes = 128 << 10

// bufferPool keeps the rare answer that is larger than most from pinning its buffer.
type bufferPool struct {
	sync.Pool
	most int
}

var (
	buffers = &bufferPool{Pool: sync.Pool{New: newBuffer}, most: 64 << 10}
	// pageBuffers are apart, so that many small answers hold no large buffers.
	pageBuffers = &bufferPool{Pool: sync.Pool{New: newBuffer}, most: 2 << 20}
)

func newBuffer() any { return new([]byte) }

func (p *bufferPool) recycle(buf *[]byte) {
	if cap(*buf) <= p.most {
		p.Put(buf)
	}
}

// sendAppended answers with a JSON object: the members that fill appends,
// and then the view.
func sendAppended(w http.ResponseWriter, status int, view api.View, fill func([]byte) []byte) {
	buffers.send(w, status, view, fill)
}

// sendListed is sendAppended for a page of documents, which take about so many bytes.
func sendListed(w http.ResponseWriter, r *http.Request, view api.View, size int, fill func([]byte) []byte) {
	pool := buffers
	if size > pageBuffers.most/4 {
		pool = pageBuffers
	}
	pool.send(compressing(w, r), http.StatusOK, view, func(b []byte) []byte { return fill(slices.Grow(b, size)) })
}

func (p *bufferPool) send(w http.ResponseWriter, status int, view api.View, fill func([]byte) []byte) {
	buf := p.Get().(*[]byte)
	setView(w, &view)
	*buf = append(appendView(fill(append((*buf)[:0], '{')), view), '}', '\n')
	send(w, status, jsonType, *buf)
	p.recycle(buf)
}

// sendJSON answers by reflection, which suits all but the busiest routes.
func sendJSON(w http.ResponseWriter, v any) error {
	body, err := marshal(v)
	if err == nil {
		send(w, http.StatusOK, jsonType, body)
	}
	return err
}

func marshal(v any) ([]byte, error) {
	var buf bytes.Buffer
	enc := json.NewEncoder(&buf)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		return nil, fmt.Errorf("encode the answer: %w", err)
	}
	return buf.Bytes(), nil
}

// setView also marks the view stale if the answer's Tideline-As-Of is too old, so it must come before the body is encoded.
func setView(w http.ResponseWriter, view *api.View) {
	h := w.Header()
	view.Stale = view.Stale || exchangeOf(w).beganStale
	values := []string{strconv.FormatUint(view.Epoch.Number, 10), view.Epoch.Hash}
	h[api.HeaderEpoch] = values[:1:1]
	h[api.HeaderEpochHash] = values[1:]
	h[api.HeaderStale] = booleans[view.Stale]
}

// inView marks a problem with the view that gave rise to it, if any did.
func inView(err error, view api.View) error {
	problem, ok := errors.AsType[*api.Error](err)
	if !ok || view.Epoch.Number == 0 {
		return err
	}
	marked := *problem // the backend may share its errors between requests
	marked.Epoch, marked.Stale = &view.Epoch, &view.Stale
	return &marked
}

// refuse answers with a problem document.
func (s *Server) refuse(w http.ResponseWriter, r *http.Request, err error) {
	problem, ok := errors.AsType[*api.Error](err)
	switch {
	case ok:
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		problem = api.Errorf(api.CodeUnavailable, "the request was cut short, and may or may not take effect")
	default:
		s.opts.Log.Error("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
		problem = api.Errorf(api.CodeInternal, "the node failed; its log says why")
	}
	if s.opts.Refused != nil {
		s.opts.Refused(problem.Code)
	}
	if problem.Epoch != nil && problem.Stale != nil {
		view := api.View{Epoch: *problem.Epoch, Stale: *problem.Stale}
		setView(w, &view)
		problem = new(*problem)
		problem.Stale = &view.Stale
	}
	switch problem.Status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	body, _ := marshal(problem) // strings and numbers always encode
	if problem.Status == http.StatusServiceUnavailable && isEventSource(r) {
		putOffWatch(w, body)
		return
	}
	send(w, problem.Status, problemType, body)
}

// orEmpty makes a nil list encode as [] and not as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
