package store

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// Script is a write whose caller makes the entries, under any keys, from what it finds inside the commit.
type Script struct {
	Acts []Act
	// Key may be an idempotency key, which then stands for the parts of the Request.
	Key     receipt.Key
	Request []string
	// Claims is as for [crdt.NewChange].
	Claims bool
	// Order may be set, unless Claims is.
	Order *Order
	// Receipts, which another node has made, become durable here with the write.
	Receipts []receipt.Receipt
	// Author, if set, stands for the client's.
	Author *record.Author
	// Impatient has it fail with [ErrOccupied], and not wait for a slow write.
	Impatient bool
}

// ErrOccupied says that nothing has been written.
var ErrOccupied = errors.New("a slow write is in the way")

// Act is one part of a [Script]. Its functions may run on another goroutine while all writers wait, and more than once.
type Act struct {
	Key string
	// See, if set, is shown the document, or nil. An error refuses the write.
	See func(doc []byte) error
	// Make, if set, returns the entries of one change.
	Make func(*crdt.Change, *crdt.State, crdt.Author) ([]crdt.Entry, error)
	// IsNeeded, if set, may leave that change out, so that it takes no number.
	IsNeeded func(*crdt.State) bool
	// Then, if set, is shown what those leave. It returns the version for the write's receipt.
	Then func(after *crdt.State) (version uint64)
	// Consults says that Make needs only what the document shows, and calls [crdt.Change.Consult] before it edits. A busy one is then not read whole.
	Consults bool
	// IsRuled, if set, is asked after Make whether the change is a client's, which must keep the swarm's rules.
	IsRuled func() bool
	// Op, if set, has such a change recorded in its key's history.
	Op api.Op
	// Unlimited lets the document pass the limits on size.
	Unlimited bool
}

// Perform makes all of a script's changes or none, and returns once they are durable.
func (s *Store) Perform(client context.Context, script Script) (Receipt, error) {
	receipts, errs := s.PerformAll(client, []Script{script})
	return receipts[0], errs[0]
}

// PerformAll performs scripts in order. Each succeeds or fails alone, but they share an fsync.
func (s *Store) PerformAll(client context.Context, scripts []Script) ([]Receipt, []error) {
	writes := make([]*write, len(scripts))
	for i := range scripts {
		writes[i] = scripts[i].write(client)
	}
	s.submitAll(writes)
	receipts, errs := make([]Receipt, len(writes)), make([]error, len(writes))
	for i, w := range writes {
		receipts[i], errs[i] = w.receipt, w.err
	}
	return receipts, errs
}

func (sc *Script) write(client context.Context) *write {
	w := &write{key: sc.Key, client: client, guard: GuardOf(client), author: sc.Author, claims: sc.Claims, script: sc}
	w.note(sc.Request...)
	for _, act := range sc.Acts {
		next := step{key: act.Key, make: act.Make, then: act.Then, isNeeded: act.IsNeeded, replaces: act.Unlimited, consults: act.Consults}
		next.isRuled, next.op = act.IsRuled, act.Op
		if act.See != nil {
			next.see = func(doc []byte) (bool, error) { return true, act.See(doc) }
		}
		w.steps = append(w.steps, next)
	}
	return w
}

// Noting is an act that changes nothing, and only gives a receipt a version.
func Noting(version uint64) Act {
	return Act{
		Key:  errandKey,
		Make: func(*crdt.Change, *crdt.State, crdt.Author) ([]crdt.Entry, error) { return nil, nil },
		Then: func(*crdt.State) uint64 { return version },
	}
}

// Refusal is what a client is told of an edit that package crdt has refused.
func Refusal(key string, err error) error { return refusal(key, err) }

// ReceiptsWithin is [receipt.Book.Within]. It fails if damage has taken some.
func (s *Store) ReceiptsWithin(scope receipt.Scope) ([]receipt.Receipt, error) {
	if s.receipts.Incomplete() {
		return nil, errKeysLost
	}
	return s.receipts.Within(scope), nil
}

// KnowsKey reports whether a write with an idempotency key would be taken for a repeat.
func (s *Store) KnowsKey(idempotencyKey string) bool {
	_, known := s.receipts.Find(receipt.KeyOf(idempotencyKey))
	return known
}

// TakeKeysOf durably copies another store's idempotency keys. Await must not succeed until this one has the writes that the other had when it was called.
func (s *Store) TakeKeysOf(ctx context.Context, other *Store, await func() error) error {
	if other.receipts.Incomplete() {
		return errKeysLost
	}
	all := other.receipts.All()
	if err := await(); err != nil {
		return err
	}
	const perRecord = 10_000
	for some := range slices.Chunk(all, perRecord) {
		if _, err := s.Perform(ctx, Script{Acts: []Act{Noting(0)}, Receipts: some}); err != nil {
			return err
		}
	}
	return nil
}
