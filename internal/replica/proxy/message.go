package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Verb says what a request asks for.
type Verb byte

// These are the methods of [front.Front] that make transactions.
const (
	Write Verb = 1 + iota
	Retry
	RetryInBulk
	Discard
)

// Request is a client's write: some edits, or the id of a quarantine entry.
type Request struct {
	Verb           Verb
	Edits          []api.Edit
	ID             string
	IdempotencyKey string
	// leaf is filled in by the upstream, from the certificate.
	leaf string
}

// Keys lists those that it writes.
func (q *Request) Keys() (keys []string) {
	if q.Verb != Write {
		entry, _ := view.ParseQuarantineID(q.ID)
		return []string{entry.Key}
	}
	for _, e := range q.Edits {
		keys = append(keys, e.Key)
	}
	return keys
}

func (q *Request) encode() []byte {
	return home.AppendEdits(wire.AppendString(wire.AppendString(wire.AppendString([]byte{byte(q.Verb)}, q.leaf), q.IdempotencyKey), q.ID), q.Edits)
}

func decode(encoded []byte) (Request, error) {
	r := wire.NewReader(string(encoded))
	q := Request{Verb: Verb(r.Byte()), leaf: r.Text(), IdempotencyKey: r.Text(), ID: r.Text(), Edits: home.ReadEdits(r)}
	return q, r.Done()
}

// Screen returns a leaf's request as its upstream may pass it on, or nil if the leaf's share does not allow it.
func Screen(leaf string, keys share.Share, encoded []byte) []byte {
	q, err := decode(encoded)
	for _, key := range q.Keys() {
		err = cmp.Or(err, keys.CheckWrite(key))
	}
	if q.leaf = leaf; err != nil {
		return nil
	}
	return q.encode()
}

// answer has a problem, or else a receipt's change and version.
type answer struct {
	Problem *api.Error `json:"problem,omitempty"`
	Change  string     `json:"change,omitempty"`
	Version string     `json:"version,omitempty"`
}

// Answer makes the write that a screened request asks for, as one of this depot's own.
func Answer(ctx context.Context, f *front.Front, encoded []byte) []byte {
	receipt, err := serve(ctx, f, encoded)
	a := answer{Change: receipt.Change, Version: receipt.Version}
	if err != nil && !errors.As(err, &a.Problem) {
		a.Problem = api.Errorf(api.CodeInternal, "the depot could not make the write; see its status")
	}
	text, _ := json.Marshal(a) // strings and numbers always encode
	return text
}

func serve(ctx context.Context, f *front.Front, encoded []byte) (api.Receipt, error) {
	q, err := decode(encoded)
	key := "\xff" + q.leaf + "/" + q.IdempotencyKey // so that no other node's client can have used it
	switch {
	case err != nil:
	case q.Verb == Write:
		return f.Write(ctx, q.Edits, key)
	case q.Verb == Retry:
		return f.Retry(ctx, q.ID, key)
	case q.Verb == RetryInBulk:
		return f.RetryInBulk(ctx, q.ID, key)
	case q.Verb == Discard:
		return f.Discard(ctx, q.ID, key)
	}
	return api.Receipt{}, api.Errorf(api.CodeBadRequest, "the depot does not understand the request")
}
