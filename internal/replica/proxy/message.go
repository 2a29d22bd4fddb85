package proxy

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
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
	// lacks writes nothing. It asks whether the depot lacks the change that the ID names.
	lacks

	// marked is added to a verb that a [mark] follows.
	marked Verb = 0x80
	// signed is added to one that an author follows, after any mark.
	signed Verb = 0x40
)

// Request is a client's write: some edits, or the id of a quarantine entry.
type Request struct {
	Verb           Verb
	Edits          []api.Edit
	ID             string
	IdempotencyKey string
	// Author may be nil. Its site is always taken to be the leaf.
	Author *record.Author
	// leaf is filled in by the upstream, from the certificate.
	leaf string
	// Guard, if not nil, is checked after any wait at the leaf. It is not sent.
	Guard store.Guard
	// firstTo is the depot's writer when the request was first sent, or zero if the depot does not say.
	firstTo mark
}

// mark is enough of a writer's id to tell it from the same depot's others.
type mark uint32

func markOf(w clock.WriterID) mark {
	return mark(w)
}

// Keys lists those that it writes.
func (q *Request) Keys() (keys []string) {
	if q.Verb != Write && q.Verb != lacks {
		entry, _ := view.ParseQuarantineID(q.ID)
		return []string{entry.Key}
	}
	for _, e := range q.Edits {
		keys = append(keys, e.Key)
	}
	return keys
}

// checkOnly goes before the op of such an edit. A release that has none then refuses the write, and does not make a claim of it.
const checkOnly = "check_only "

func (q *Request) encode() []byte {
	b := []byte{byte(q.Verb)}
	if q.firstTo != 0 {
		b = wire.AppendUvarint([]byte{byte(q.Verb | marked)}, uint64(q.firstTo))
	}
	if q.Author != nil {
		b[0] |= byte(signed)
		b = q.Author.Append(b)
	}
	edits := slices.Clone(q.Edits)
	for i := range edits {
		if edits[i].CheckOnly {
			edits[i].Op = checkOnly + edits[i].Op
		}
	}
	return home.AppendEdits(wire.AppendString(wire.AppendString(wire.AppendString(b, q.leaf), q.IdempotencyKey), q.ID), edits)
}

func decode(encoded []byte) (Request, error) {
	r := wire.NewReader(string(encoded))
	q := Request{Verb: Verb(r.Byte())}
	if q.Verb&marked != 0 {
		q.Verb, q.firstTo = q.Verb&^marked, mark(r.Uvarint())
	}
	if q.Verb&signed != 0 {
		q.Verb, q.Author = q.Verb&^signed, record.ReadAuthor(r)
	}
	q.leaf, q.IdempotencyKey, q.ID, q.Edits = r.Text(), r.Text(), r.Text(), home.ReadEdits(r)
	for i, e := range q.Edits {
		op, found := strings.CutPrefix(string(e.Op), checkOnly)
		q.Edits[i].Op, q.Edits[i].CheckOnly = api.Op(op), found
	}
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
	// Lacks is for the verb of that name.
	Lacks bool `json:"lacks,omitempty"`
}

// IsRefusal reports whether an answer says that one sending of a request has written nothing. A depot does not remember that, so another may yet write.
func IsRefusal(encoded []byte) bool {
	var a answer
	return json.Unmarshal(encoded, &a) == nil && a.Problem != nil && (a.Problem.Status < 500 || a.Problem.Code == api.CodeUnavailable)
}
