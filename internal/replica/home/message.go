package home

import (
	"bytes"
	"encoding/json"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A request's first byte says what it asks for. docs/formats/zones.md has the rest.
const (
	askWrite   = iota + 1
	askRead    // of one key
	askPermit  // of the depot to which a zone is to move
	askChanges // that the depot holds of some other's
	askAway    // the members that are out of touch with it
	// askSigned is only on the wire. It is askWrite with an author before its subject.
	askSigned
)

type request struct {
	kind byte
	// subject is a write's idempotency key, the key to read, the zone to move, or the depot whose changes are wanted.
	// That last request has one edit, whose key names the zone.
	subject string
	// on and held are the asker's epoch, and the last that it has of the home's changes: see carry.go.
	on     epoch.ID
	held   clock.Dot
	edits  []api.Edit
	author *record.Author // may be nil
}

func (q request) encode() []byte {
	if q.author != nil {
		q.kind, q.subject = askSigned, string(q.author.Append(nil))+q.subject
	}
	return AppendEdits(q.held.Append(q.on.Append(wire.AppendString([]byte{q.kind}, q.subject))), q.edits)
}

// AppendEdits ends a request with a client's edits, byte for byte.
func AppendEdits(b []byte, edits []api.Edit) []byte {
	for _, e := range edits {
		for _, part := range []string{opWithFloor(e), e.Key, string(e.Doc), string(e.IfMatch), string(e.TTL)} {
			b = wire.AppendString(b, part)
		}
		b = wire.AppendBool(b, e.IfAbsent)
	}
	return b
}

func decodeRequest(b []byte) (q request, err error) {
	r := wire.NewReader(string(b))
	q.kind, q.subject, q.on, q.held = r.Byte(), r.Text(), epoch.ReadID(r), clock.ReadDot(r)
	if q.edits = ReadEdits(r); q.kind == askSigned {
		subject := wire.NewReader(q.subject)
		q.kind, q.author = askWrite, record.ReadAuthor(subject)
		if q.subject = subject.Rest(); subject.Err() != nil {
			r.Fail()
		}
	}
	return q, r.Done()
}

// ReadEdits is the inverse of [AppendEdits].
func ReadEdits(r *wire.Reader) (edits []api.Edit) {
	for r.Len() > 0 && len(edits) < api.MaxBatchEdits {
		op, floor := cutFloor(r.Text())
		edits = append(edits, api.Edit{
			Op: op, Min: floor, Key: r.Text(), Doc: []byte(r.Text()), IfMatch: api.Condition(r.Text()), TTL: api.TTL(r.Text()), IfAbsent: r.Bool(),
		})
	}
	return edits
}

// Answer is a home's. It has a Problem, or else what the request asked for.
type Answer struct {
	Problem *api.Error `json:"problem,omitempty"`
	// Home, beside a problem, names the depot to ask next. That may be the same one, a little later.
	Home string `json:"home,omitempty"`

	// Change and Version are those of a write's receipt.
	Change  string `json:"change,omitempty"`
	Version string `json:"version,omitempty"`
	// Term is the one in which the grant shows.
	Term zone.Term `json:"term,omitempty"`
	// Carried is some of the home's changes. CarriedFrom is its encoded epoch, if that is earlier than the asker's.
	Carried     []byte `json:"carried,omitempty"`
	CarriedFrom []byte `json:"carried_from,omitempty"`
	// Doc and View are what a read found.
	Doc  api.Doc  `json:"doc,omitzero"`
	View api.View `json:"view,omitzero"`

	Permit  uint64       `json:"permit,omitempty"`
	Changes clock.Vector `json:"changes,omitempty"`
	// Lacks, beside a permit, says that the node does not yet show the change that the request named.
	Lacks bool `json:"lacks,omitempty"`
	// Record, beside the changes, has the place and the home of the zone's latest.
	Record *zone.Record `json:"record,omitempty"`
	Away   []string     `json:"away,omitempty"`
}

// Err is the problem, if there is one.
func (a *Answer) Err() error {
	if a.Problem == nil {
		return nil
	}
	return a.Problem
}

func (a *Answer) encode() []byte {
	var b bytes.Buffer
	enc := json.NewEncoder(&b)
	enc.SetEscapeHTML(false) // a document passes byte for byte
	_ = enc.Encode(a)        // its document is valid JSON
	return b.Bytes()
}

// ZoneOf names the zone that another depot's request is about, if any.
func ZoneOf(encoded []byte) string {
	switch q, _ := decodeRequest(encoded); {
	case q.kind == askPermit:
		return q.subject
	case len(q.edits) > 0:
		return api.ZoneOf(q.edits[0].Key)
	default:
		return api.ZoneOf(q.subject)
	}
}

// Unavailable is the answer to any request of a node that can serve none just now.
func Unavailable(why string) []byte {
	return (&Answer{Problem: api.Errorf(api.CodeUnavailable, "%s", why)}).encode()
}

// IsRead reports whether a request only reads a document, which its answer carries.
func IsRead(request []byte) bool { return len(request) > 0 && request[0] == askRead }
