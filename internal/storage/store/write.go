package store

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Receipt acknowledges a durable write.
type Receipt struct {
	Change clock.Dot // the last, in a batch
	// RestsOn names the changes of other writers that its outcome rests on, as [receipt.Outcome] does.
	RestsOn string
	Version uint64
	// Epoch is that of the view that the write was checked against. It is set
	// beside a refusal too.
	Epoch epoch.ID
}

// Name is what a client is told: the change, and then those that it rests on.
func (r Receipt) Name() string {
	name := r.Change.String()
	if r.RestsOn != "" {
		name += "," + r.RestsOn
	}
	return name
}

// write is one request on its way through the queue.
type write struct {
	steps   []step
	key     receipt.Key
	request uint64 // see [receipt.Outcome]
	subject uint64 // see [Store.NoteErrand]
	size    int
	system  bool
	long    bool // see [commitQueue]
	claims  bool // it has a condition, or settles a quarantine entry
	repeats bool // an earlier group has made it durable
	closes  bool // see [Store.CloseTotals]
	// withdraws is set if it withdraws beaten values, and does nothing else.
	withdraws  *withdrawal
	sift       *sift                          // likewise
	listed     map[string][]Listed            // see [Store.findListed]
	marks      []string                       // see [KeptRetry]
	marksAmong func([]crdt.Conflict) []string // likewise
	rebuts     func() time.Time               // see [Store.Rebut]
	watershed  *Watershed                     // see [Store.Watershed]
	script     *Script
	displaces  displacement

	followsDeadline int64 // see [write.noteExpired]

	// A slow write is drafted aside, on the terms that the queue's leader gave it: see [aside].
	slow      bool
	terms     terms
	draft     *draft
	hasFallen bool // see [stage.addSlow]

	submission *submission
	client     context.Context // ends if nobody waits for the answer any more. It may be nil
	guard      Guard
	author     *record.Author // if nil, it is the client's
	queuedAt   time.Time
	turn       chan bool // true to lead a group; false once another leader has answered
	receipt    Receipt
	err        error
}

// step is one change: it makes entries from its document's state.
type step struct {
	key      string
	make     func(*crdt.Change, *crdt.State, crdt.Author) ([]crdt.Entry, error)
	then     func(after *crdt.State) (version uint64) // as [Act.Then]
	isNeeded func(*crdt.State) bool                   // as [Act.IsNeeded]
	// replaces says that the step adds nothing to what the document shows.
	replaces bool
	consults bool // as [Act.Consults]
	// isRuled is as [Act.IsRuled], and isCovered says that some rule is about its key.
	isRuled   func() bool
	isCovered bool
	// op is for its record. isRecorded and keepMillis are as [rule.Set.Records] gives them.
	op         api.Op
	isRecorded bool
	keepMillis int64
	// needsWhole says that an abridged document has been found not to do.
	needsWhole bool
	// see, if set, is as [Step.See]. A step that only looks has no make.
	see     func(doc []byte) (bool, error)
	expires *int64      // as [Step.Expires]
	now     *int64      // as [Step.Now]
	edit    *parsedEdit // what a client asked for; nil if it settles a quarantine entry
}

var ops = map[api.Op]crdt.Op{api.Put: crdt.Put, api.Patch: crdt.Patch, api.Increment: crdt.Increment, api.Delete: crdt.Delete}

// Write makes the edits, all or none, and returns once they are durable. What
// the client got wrong comes back as an [*api.Error].
func (s *Store) Write(edits []api.Edit, idempotencyKey string) (Receipt, error) {
	return s.WriteFor(context.Background(), edits, idempotencyKey)
}

// WriteFor is [Store.Write] for a client that may give up. A write that has waited long then gives up its place.
func (s *Store) WriteFor(client context.Context, edits []api.Edit, idempotencyKey string) (Receipt, error) {
	switch {
	case len(edits) == 0:
		return Receipt{}, api.Errorf(api.CodeBadRequest, "a batch needs at least one edit")
	case len(edits) > api.MaxBatchEdits:
		return Receipt{}, api.Errorf(api.CodeTooLarge, "a batch has at most %d edits", api.MaxBatchEdits)
	}
	w := clientWrite(client, idempotencyKey)
	for i := range edits {
		if err := CheckKey(edits[i].Key); err != nil {
			return Receipt{}, err
		}
		if err := w.edit(&edits[i]); err != nil {
			return Receipt{}, err
		}
	}
	w.obey()
	s.findListed(w)
	return s.submit(w)
}

func clientWrite(client context.Context, idempotencyKey string) *write {
	return &write{key: receipt.KeyOf(idempotencyKey), client: client, guard: GuardOf(client)}
}

// WriteSystem patches one of the swarm's own documents, even while the store
// is [Store.Behind].
func (s *Store) WriteSystem(key string, patch []byte) (Receipt, error) {
	w, err := systemWrite(key, patch)
	if err != nil {
		return Receipt{}, err
	}
	return s.submit(w)
}

func systemWrite(key string, patch []byte) (*write, error) {
	w := &write{system: true}
	return w, w.edit(&api.Edit{Op: api.Patch, Key: key, Doc: patch})
}

// CheckKey refuses a key that a client may not use.
func CheckKey(key string) error {
	if key == "" || len(key) > api.MaxKeyBytes || !utf8.ValidString(key) {
		return api.Errorf(api.CodeBadKey, "a key is 1 to %d bytes of UTF-8", api.MaxKeyBytes)
	}
	return nil
}

func (w *write) edit(e *api.Edit) error {
	op, ok := ops[e.Op]
	if !ok {
		return api.Errorf(api.CodeBadRequest, "unknown op %q: use put, patch, increment or delete", e.Op)
	}
	edit, err := crdt.ParseEdit(op, e.Doc)
	if err != nil {
		return refusal(e.Key, err)
	}
	conditional := e.IfMatch != "" || e.IfAbsent
	edit.Claim = conditional && !e.CheckOnly
	edit.AnyVersion = edit.Claim && e.IfMatch == "*"
	w.claims = w.claims || edit.Claim
	if edit.TTL, err = e.TTL.Millis(e.Op); err != nil {
		return err
	}
	w.note(string(e.Op), e.Key, string(e.IfMatch), strconv.FormatBool(e.IfAbsent), string(e.Doc), string(e.TTL))
	if e.CheckOnly { // other requests keep the hashes that earlier releases gave them
		w.note("check_only")
	}
	parsed := &parsedEdit{Edit: edit, op: e.Op, doc: e.Doc, watched: e.IfAbsent || e.CheckOnly || conditional && e.IfMatch != "*"}
	w.steps = append(w.steps, step{key: e.Key, op: e.Op, edit: parsed, make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if conditional && !e.Allows(s.Exists(), view.FormatVersion(s.Version())) {
			return nil, api.Errorf(api.CodePreconditionFailed, "the condition on %q does not hold on this node", e.Key)
		}
		if err := s.CheckOverwrite(); err != nil && op != crdt.Increment {
			return nil, refusal(e.Key, err)
		}
		entries, err := c.Edit(e.Key, s, parsed.Edit, by)
		return entries, refusal(e.Key, err)
	}, replaces: op == crdt.Delete})
	return nil
}

// note adds to what the write asked for.
func (w *write) note(parts ...string) {
	for _, part := range parts {
		w.size += len(part)
		if w.key != (receipt.Key{}) {
			w.request = xxh3.Hash(wire.AppendUint64(wire.AppendUint64(nil, w.request), xxh3.HashString(part)))
		}
	}
}

func refusal(key string, err error) error {
	code := api.CodeBadDocument
	switch {
	case err == nil:
		return nil
	case errors.Is(err, crdt.ErrTooLarge):
		code = api.CodeTooLarge
	case errors.Is(err, crdt.ErrNotCounter):
		code = api.CodeNotACounter
	case errors.Is(err, crdt.ErrOverflow):
		code = api.CodeOverflow
	case errors.Is(err, crdt.ErrNotInBulk), errors.Is(err, crdt.ErrMayTakeEffect), errors.Is(err, crdt.ErrRetryUndecided):
		code = api.CodeConflict
	case errors.Is(err, crdt.ErrSettled):
		code = api.CodeNotFound
	}
	return api.Errorf(code, "%q: %v", key, err)
}

// Retry writes a quarantine entry afresh.
func (s *Store) Retry(client context.Context, id, idempotencyKey string) (Receipt, error) {
	return s.settle(client, "retry", id, idempotencyKey, infallibly((*crdt.Change).Retry))
}

// RetryInBulk is as [crdt.Change.RetryInBulk].
func (s *Store) RetryInBulk(client context.Context, id, idempotencyKey string) (Receipt, error) {
	return s.settle(client, "retry in bulk", id, idempotencyKey, (*crdt.Change).RetryInBulk)
}

// Discard drops a quarantine entry.
func (s *Store) Discard(client context.Context, id, idempotencyKey string) (Receipt, error) {
	return s.settle(client, "discard", id, idempotencyKey, func(c *crdt.Change, key string, s *crdt.State, h *crdt.Held, by crdt.Author) ([]crdt.Entry, error) {
		if err := s.CheckDiscard(h); err != nil {
			return nil, err
		}
		return c.Discard(key, s, h, by), nil
	})
}

// settler makes the entries that retry or discard a quarantine entry.
type settler func(*crdt.Change, string, *crdt.State, *crdt.Held, crdt.Author) ([]crdt.Entry, error)

func infallibly(how func(*crdt.Change, string, *crdt.State, *crdt.Held, crdt.Author) []crdt.Entry) settler {
	return func(c *crdt.Change, key string, s *crdt.State, h *crdt.Held, by crdt.Author) ([]crdt.Entry, error) {
		return how(c, key, s, h, by), nil
	}
}

func (s *Store) settle(client context.Context, verb, id, idempotencyKey string, how settler) (Receipt, error) {
	notFound := api.Errorf(api.CodeNotFound, "this node has no such quarantine entry; it may have been settled already")
	entry, ok := view.ParseQuarantineID(id)
	if !ok {
		return Receipt{}, notFound
	}
	w := clientWrite(client, idempotencyKey)
	w.claims = true
	w.note(verb, id)
	w.steps = []step{{key: entry.Key, op: api.Retried, make: func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if held := entry.In(state); held != nil {
			entries, err := how(c, entry.Key, state, held, by)
			return entries, refusal(entry.Key, err)
		}
		return nil, notFound
	}, replaces: verb == "discard"}}
	if verb != "discard" {
		w.obey()
	}
	return s.submit(w)
}

// Littered lists the documents that were last seen here with over [crdt.ManyLeftovers].
func (s *Store) Littered() []string { return s.oversized.Littered() }

// Oversized lists some documents that concurrent writes have taken past the limits.
func (s *Store) Oversized() []string { return s.oversized.Keys() }

// Remeasure reads those of them that the epoch does not list, and so forgets any that has shrunk. One that cannot be read stays.
func (s *Store) Remeasure(ctx context.Context) {
	v, err := s.View()
	if err != nil {
		return
	}
	defer v.Close()
	for _, key := range s.oversized.Keys() {
		if ctx.Err() == nil && !slices.Contains(v.Snapshot.Manifest().Oversized, key) {
			_, _ = v.Get(key)
		}
	}
}
