// Package httpapi serves a node's HTTP API. It parses, authorises and renders;
// what a request means is decided by the [Backend].
//
// Every body and every wait on a client is bounded, every refusal is a problem
// document with a stable code, and documents pass through byte for byte. A request
// that has arrived is answered however long the backend takes, unless the server stops.
package httpapi

import (
	"context"
	"io"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

// Backend is the node behind the API. Its methods are called concurrently.
//
// It returns an [*api.Error] for whatever a client should see; any other error
// is logged and answered with a 500. A result's View is the one that it was
// read from, and is set beside errors such as not_found and precondition_failed
// too. Nil slices and maps are fine: they are sent as empty ones.
type Backend interface {
	token.Settings
	Homes
	Rules
	Files
	Histories

	// HasKeysFrom reports whether the node still has the disk that would know of a write from so long ago.
	HasKeysFrom(ago time.Duration) bool

	// Get fails with not_found if the key has no document. The Doc then still
	// lists the key's quarantine entries.
	Get(ctx context.Context, key string) (api.Doc, api.View, error)
	// Scan, Conflicts and Quarantine are given a Limit from 1 to api.MaxPageLimit.
	Scan(ctx context.Context, q api.Query) (api.Page, error)
	Conflicts(ctx context.Context, q api.Query) (api.Page, error)
	Quarantine(ctx context.Context, q api.Query) (api.QuarantinePage, error)
	Outcome(ctx context.Context, q api.OutcomeQuery) (api.OutcomePage, error)
	Digest(ctx context.Context) (api.Digest, error)
	DigestWithExpired(ctx context.Context) (api.Digest, error)

	// Query and Changes are given a Limit likewise. The cursor of Changes is in q.After.
	Query(ctx context.Context, q api.Search) (api.Page, error)
	Changes(ctx context.Context, q api.Query) (api.Changes, error)
	DropFeeds(ctx context.Context, prefix string, dryRun bool) (prefixes []string, err error)
	Totals(ctx context.Context, q api.TotalsQuery) (api.Totals, error)
	Indexes(ctx context.Context) ([]api.Index, error)
	PutIndex(ctx context.Context, name string, spec api.IndexSpec) error
	DeleteIndex(ctx context.Context, name string) error

	// Write validates keys, documents and limits, checks each edit's conditions
	// (see [api.Edit.Allows]), and returns once all the edits are durable.
	// Deleting an absent document succeeds. An empty idempotencyKey means none.
	Write(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error)
	Retry(ctx context.Context, id, idempotencyKey string) (api.Receipt, error)
	// RetryInBulk refuses a delete, and writes no field that has had a later value retried.
	RetryInBulk(ctx context.Context, id, idempotencyKey string) (api.Receipt, error)
	Discard(ctx context.Context, id, idempotencyKey string) (api.Receipt, error)
	// AwaitCopies returns how many depots have a write on disk, once want do or the wait is over.
	AwaitCopies(ctx context.Context, change string, want int, wait time.Duration) (int, error)
	// AwaitChange fails with unavailable if the node does not show some writes, separated by commas, within the wait.
	AwaitChange(ctx context.Context, change string, scope front.Scope, wait time.Duration) error

	// Status works in every state. It fills in Applied only if fullClock is set.
	Status(ctx context.Context, fullClock bool) (api.Status, error)
	// ConfirmHandover reports whether other depots say, within the wait, that their disks have all that this one has.
	ConfirmHandover(ctx context.Context, wait time.Duration) (bool, error)
	// Epochs lists the chain as far back as the node knows it, oldest first.
	Epochs(ctx context.Context) ([]api.Epoch, error)
	// Compact returns once a new epoch is committed, or fails with no_quorum.
	Compact(ctx context.Context) (api.Epoch, error)

	Members(ctx context.Context) ([]api.Member, error)
	Leaves(ctx context.Context) ([]api.Leaf, error)
	// Fleet is refused at a leaf.
	Fleet(ctx context.Context) (api.Fleet, error)
	// RemoveMember fails with conflict if no epoch could follow, unless forced.
	RemoveMember(ctx context.Context, name string, force bool) error
	// BarName removes a depot that has never joined.
	BarName(ctx context.Context, name string) error
	Revoke(ctx context.Context, name, serial string) error
	// AwaitSpread reports whether a depot that stays, other than the subject, has come to hold this one's writes, or there is none to tell.
	AwaitSpread(ctx context.Context, subject string) bool
	Vouch(ctx context.Context, name string) error
	ClearLoss(ctx context.Context, id string) error
	Backup(ctx context.Context, w io.Writer) error

	// Watch returns the hub that the node publishes its changes to. The hub's
	// view must be kept current; its epoch is zero while the node is joining.
	Watch() *watch.Hub
}
