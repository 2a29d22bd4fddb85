package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const (
	// smallBodyBytes is the most that is allocated on a client's word alone.
	smallBodyBytes = 64 << 10
	// largeBodiesBytes bounds all the other bodies together. The next one waits.
	largeBodiesBytes = 128 << 20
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
		rest := http.MaxBytesReader(x.ResponseWriter, r.Body, limit)
		if size < 0 { // most bodies of unknown length are small too, and must not wait behind large ones
			size = limit
			if body, err = io.ReadAll(io.LimitReader(rest, smallBodyBytes+1)); err != nil || len(body) <= smallBodyBytes {
				break
			}
		}
		// The wait is ours, and must not use up the client's time. In HTTP/2 a deadline that has passed cannot be put off.
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
		if err := s.largeBodies.Acquire(r.Context(), size); err != nil {
			return nil, err
		}
		x.bodyBytes = size
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), rest))
		x.keepOfBody(int64(len(body)))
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

// parseQuery reads the parameters that select a page.
func parseQuery(r *http.Request) (api.Query, error) {
	values := r.URL.Query()
	q := api.Query{Prefix: values.Get("prefix"), After: values.Get("after"), Limit: api.DefaultPageLimit}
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
