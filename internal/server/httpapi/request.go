package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

const (
	// smallBodyBytes is the most that is allocated on a client's word alone.
	smallBodyBytes = 64 << 10
	// All that larger bodies have beyond that comes from two pools of this size: see [exchange.readInPieces].
	bodyPoolBytes = 64 << 20
)

// readBody returns a request's body, whatever its Content-Type claims.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, err error) {
	switch size := r.ContentLength; {
	case size > limit:
		err = &http.MaxBytesError{Limit: limit}
	case size >= 0 && size <= smallBodyBytes:
		body = make([]byte, size)
		_, err = io.ReadFull(r.Body, body)
	default:
		x := exchangeOf(w)
		if size < 0 {
			size = limit
		}
		body, err = x.readInPieces(http.MaxBytesReader(x.ResponseWriter, r.Body, limit), size)
		if errors.Is(err, budget.ErrSpent) || err != nil && errors.Is(err, r.Context().Err()) {
			return nil, err
		}
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		// A client that is still sending would see a broken connection and not
		// the answer, so hear it out, within reason.
		if r.Header["Expect"] == nil {
			_, _ = io.CopyN(io.Discard, r.Body, 2*api.MaxBatchBytes)
		}
		return nil, api.Errorf(api.CodeTooLarge, "the body is over %d bytes", limit)
	}
	if err != nil {
		return nil, api.Errorf(api.CodeBadRequest, "read the body: %v", err)
	}
	return body, exchangeOf(w).authorizeAgain()
}

// readInPieces reads a body of at most size bytes. It pays for each piece once that has come, so a client that
// stalls holds no more than it has sent. Bodies could fill that pool and none be whole, so nobody waits for it.
// One that finds it empty waits in turn for all that it may yet need, from a second pool. That wait is bounded,
// since a client whose bytes are not taken cannot tell the node from a dead one.
func (x *exchange) readInPieces(body io.Reader, size int64) ([]byte, error) {
	var pieces [][]byte
	for {
		piece, err := io.ReadAll(io.LimitReader(body, smallBodyBytes))
		if pieces = append(pieces, piece); err != nil || len(piece) < smallBodyBytes {
			return slices.Concat(pieces...), err
		}
		if !x.server.arrivedBodies.TryAcquire(smallBodyBytes) {
			break
		}
		x.arrivedBytes += smallBodyBytes
	}
	// The wait is ours, and must not use up the client's time. In HTTP/2 a deadline that has passed cannot be put off.
	deadline := http.NewResponseController(x)
	_ = deadline.SetReadDeadline(time.Time{})
	wait, cancel := context.WithTimeout(x.request.Context(), budget.LongestWait)
	defer cancel()
	err := x.server.largeBodies.Acquire(wait, size-x.arrivedBytes)
	_ = deadline.SetReadDeadline(time.Now().Add(bodyTimeout))
	if err != nil {
		_, _ = io.Copy(io.Discard, body) // or a client that is still sending would not see the answer
		return nil, cmp.Or[error](x.request.Context().Err(), budget.ErrSpent)
	}
	x.bodyBytes = size - x.arrivedBytes
	rest, err := io.ReadAll(body)
	x.keepOfBody(smallBodyBytes + int64(len(rest)))
	return slices.Concat(append(pieces, rest)...), err
}

// readConditions copies If-Match and If-None-Match into an edit.
func readConditions(h http.Header, e *api.Edit) (err error) {
	if values := h["If-Match"]; values != nil {
		e.IfMatch, err = parseVersions(strings.Join(values, ","))
		if err != nil {
			return api.Errorf(api.CodeBadRequest, "If-Match: %v", err)
		}
	}
	if values := h["If-None-Match"]; values != nil {
		if len(values) != 1 || values[0] != "*" {
			return api.Errorf(api.CodeBadRequest, "on a write, If-None-Match can only be *")
		}
		e.IfAbsent = true
	}
	return nil
}

// readFloor copies the parameter min into an edit.
func readFloor(r *http.Request, e *api.Edit) error {
	if r.URL.RawQuery == "" || !r.URL.Query().Has("min") {
		return nil
	}
	text := r.URL.Query().Get("min")
	floor, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return api.Errorf(api.CodeBadRequest, "min must be a whole number of 64 bits, not %.40q", text)
	}
	e.Min = &floor
	return nil
}

// parseVersions takes versions bare, quoted or weak. A proxy may weaken an ETag
// when it compresses, but the version inside still names exactly one state.
func parseVersions(list string) (api.Condition, error) {
	var versions []string
	for tag := range strings.SplitSeq(list, ",") {
		tag = strings.TrimPrefix(strings.TrimSpace(tag), "W/")
		tag = strings.Trim(tag, `"`)
		if tag != "" {
			versions = append(versions, tag)
		}
	}
	if versions == nil {
		return "", errors.New("the condition names no version")
	}
	return api.Matching(strings.Join(versions, ",")), nil
}

func idempotencyKey(h http.Header) (string, error) {
	values := h[api.HeaderIdempotencyKey]
	if values == nil {
		return "", nil
	}
	if len(values) != 1 || values[0] == "" || len(values[0]) > api.MaxIdempotencyKeyBytes {
		return "", api.Errorf(api.CodeBadRequest, "send one Idempotency-Key of 1 to %d bytes", api.MaxIdempotencyKeyBytes)
	}
	return values[0], nil
}

// checkRepeat refuses a write whose first attempt the node may have made and forgotten.
func (s *Server) checkRepeat(h http.Header) error {
	if h[api.HeaderFirstSent] == nil {
		return nil
	}
	switch ago, err := time.ParseDuration(h.Get(api.HeaderFirstSent)); {
	case err != nil:
		return api.Errorf(api.CodeBadRequest, "%s must be a duration with a unit, such as 2.5s", api.HeaderFirstSent)
	case ago > receipt.Lifetime:
		return api.Errorf(api.CodeKeysLost, "this write was first sent so long ago that its key may be forgotten. Read the document to find out whether it took effect")
	case !s.backend.HasKeysFrom(ago):
		return api.Errorf(api.CodeKeysLost, "this node has started on another disk since this write was first sent, so it cannot tell whether that took effect. Read the document to find out")
	}
	return nil
}

// parseQuery reads the parameters that select a page.
func parseQuery(r *http.Request) (api.Query, error) {
	values := r.URL.Query()
	q := api.Query{Prefix: values.Get("prefix"), After: values.Get("after"), Limit: api.DefaultPageLimit}
	for name, flag := range map[string]*bool{"authors": &q.Authors, "dated": &q.Dated} {
		var err error
		if *flag, err = strconv.ParseBool(cmp.Or(values.Get(name), "false")); err != nil {
			return q, api.Errorf(api.CodeBadRequest, "%s must be true or false, not %q", name, values.Get(name))
		}
	}
	text := values.Get("limit")
	if text == "" {
		return q, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > api.MaxPageLimit {
		return q, api.Errorf(api.CodeBadRequest, "limit must be from 1 to %d, not %q", api.MaxPageLimit, text)
	}
	q.Limit = limit
	return q, nil
}
