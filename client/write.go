package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
)

// WriteOption changes how a write is made.
type WriteOption func(*writeOptions)

type writeOptions struct {
	header http.Header
	query  url.Values
}

// IfMatch makes a write conditional on the document's version. If the node has
// another, the write fails with precondition_failed.
func IfMatch(version string) WriteOption {
	return func(o *writeOptions) { o.header.Set("If-Match", `"`+version+`"`) }
}

// IfAbsent makes a write conditional on there being no such document.
func IfAbsent() WriteOption {
	return func(o *writeOptions) { o.header.Set("If-None-Match", "*") }
}

// IdempotencyKey names a write, so that it takes effect once even if the
// application itself sends it again, within ten minutes and to the same node.
// A write to a zone may be sent again to any node.
func IdempotencyKey(key string) WriteOption {
	return func(o *writeOptions) { o.header.Set(api.HeaderIdempotencyKey, key) }
}

// TTL makes the document expire after a time. It then reads as absent, and can be claimed.
// Without this or [Persist], a put takes any deadline away, and other writes leave it as it is.
func TTL(d time.Duration) WriteOption {
	return func(o *writeOptions) { o.query.Set("ttl", d.String()) }
}

// Persist takes the document's deadline away.
func Persist() WriteOption {
	return func(o *writeOptions) { o.query.Set("ttl", string(api.Persist)) }
}

// Min gives an increment in a zone a floor. If a counter that it names would end
// below that, the home refuses it with precondition_failed.
func Min(floor int64) WriteOption {
	return func(o *writeOptions) { o.query.Set("min", strconv.FormatInt(floor, 10)) }
}

// Copies makes a write wait until n depots, this one included, have it on disk.
// If the wait runs out first there is no error, since the write stands and will
// go on spreading: look at the receipt's Copies.
func Copies(n int, wait time.Duration) WriteOption {
	return func(o *writeOptions) {
		o.query.Set("copies", strconv.Itoa(n))
		o.query.Set("wait", wait.String())
	}
}

// Wait says how long a write to another depot's zone may wait for this node to show the grant. The grant is final either way.
func Wait(d time.Duration) WriteOption {
	return func(o *writeOptions) { o.query.Set("wait", d.String()) }
}

// Put replaces or creates a document. Here and in the other writes, the value
// is anything that encodes as a JSON object, such as a [json.RawMessage].
func (c *Client) Put(ctx context.Context, key string, doc any, opts ...WriteOption) (api.Receipt, error) {
	return c.writeJSON(ctx, http.MethodPut, docPath(key), doc, opts)
}

// Patch applies a JSON merge patch (RFC 7396), creating the document if absent.
func (c *Client) Patch(ctx context.Context, key string, patch any, opts ...WriteOption) (api.Receipt, error) {
	return c.writeJSON(ctx, http.MethodPatch, docPath(key), patch, opts)
}

// Increment adds integers to counters, creating the document if absent.
func (c *Client) Increment(ctx context.Context, key string, amounts any, opts ...WriteOption) (api.Receipt, error) {
	return c.writeJSON(ctx, http.MethodPost, "/v1/increment/"+url.PathEscape(key), amounts, opts)
}

// Delete deletes a document. It succeeds if there is none.
func (c *Client) Delete(ctx context.Context, key string, opts ...WriteOption) (api.Receipt, error) {
	return c.write(ctx, http.MethodDelete, docPath(key), nil, opts)
}

// Batch makes all of the edits or none. Conditions go in the edits.
func (c *Client) Batch(ctx context.Context, edits []api.Edit, opts ...WriteOption) (api.Receipt, error) {
	for _, e := range edits {
		if !utf8.ValidString(e.Key) { // encoding it would make it another key
			return api.Receipt{}, api.Errorf(api.CodeBadKey, "the key %q is not UTF-8", e.Key)
		}
	}
	return c.writeJSON(ctx, http.MethodPost, "/v1/batch", api.Batch{Edits: edits}, opts)
}

func docPath(key string) string { return "/v1/docs/" + url.PathEscape(key) }

func (c *Client) writeJSON(ctx context.Context, method, path string, value any, opts []WriteOption) (api.Receipt, error) {
	body, err := c.codecFor(value).marshal(value)
	if err != nil {
		return api.Receipt{}, api.Errorf(api.CodeBadDocument, "encode the document: %v", err)
	}
	return c.write(ctx, method, path, body, opts)
}

func (c *Client) write(ctx context.Context, method, path string, body []byte, opts []WriteOption) (api.Receipt, error) {
	req := newWrite(method, path, opts)
	req.body = body
	return send[api.Receipt](ctx, c, req)
}

func newWrite(method, path string, opts []WriteOption) request {
	o := writeOptions{header: http.Header{}, query: url.Values{}}
	for _, opt := range opts {
		opt(&o)
	}
	if len(o.query) > 0 {
		path += "?" + o.query.Encode()
	}
	return request{method: method, path: path, header: o.header}
}

func send[T any](ctx context.Context, c *Client, write request) (T, error) {
	if c.retryFor == 0 || write.header[api.HeaderIdempotencyKey] != nil {
		return call[T](ctx, c, write)
	}
	return writeWithNewKey[T](ctx, c, write)
}

// writeWithNewKey makes up a key, so that the write can be retried. A node that has lost
// some keys refuses all that it does not know. A write that was refused so the first time
// that it was sent cannot have taken effect, and gets one more try without a key.
func writeWithNewKey[T any](ctx context.Context, c *Client, req request) (T, error) {
	var sent atomic.Int32
	req.header.Set(api.HeaderIdempotencyKey, rand.Text())
	receipt, err := call[T](countSendings(ctx, &sent), c, req)
	if api.CodeOf(err) != api.CodeKeysLost || sent.Load() != 1 {
		return receipt, err
	}
	req.header.Del(api.HeaderIdempotencyKey)
	once := *c
	once.retryFor = 0
	return call[T](ctx, &once, req)
}
