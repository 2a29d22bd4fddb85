package replica

import (
	"context"
	"errors"
	"io"
	"math/big"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tideline/api"
	"tideline/internal/backup"
	"tideline/internal/compact"
	"tideline/internal/epoch"
	"tideline/internal/merge"
	"tideline/internal/roster"
	"tideline/internal/store"
	"tideline/internal/vfs"
	"tideline/internal/view"
	"tideline/internal/watch"
	"tideline/internal/wire"
)

// freshFor is how long the loop's word that the node is current holds. A process
// that was paused must not answer as current before its loop has looked around.
const freshFor = 3 * time.Second

// Front answers clients, from any goroutine, without ever waiting for the loop.
// What a client should see of a failure comes back as an [*api.Error].
type Front struct {
	store *store.Store
	hub   *watch.Hub
	now   func() time.Time

	fresh         atomic.Pointer[freshness] // nil while stale
	rosterChanged atomic.Bool
	changes       atomic.Uint64 // applied, whoever made them
}

type freshness struct {
	epoch uint64
	until time.Time
}

func (f *Front) setFresh(epoch uint64) { f.fresh.Store(&freshness{epoch, f.now().Add(freshFor)}) }
func (f *Front) setStale()             { f.fresh.Store(nil) }

// describe says what an answer from that epoch's view was read from.
func (f *Front) describe(id epoch.ID) api.View {
	fresh := f.fresh.Load()
	return api.View{Epoch: view.APIEpoch(id), Stale: fresh == nil || id.Number < fresh.epoch || f.now().After(fresh.until)}
}

// applied hears from the store of every span that has become visible.
func (f *Front) applied(spans []merge.Span) {
	if slices.ContainsFunc(spans, roster.Touches) {
		f.rosterChanged.Store(true)
	}
	var changes uint64
	for i := range spans {
		changes += uint64(spans[i].To - spans[i].From)
	}
	f.changes.Add(changes)
	if f.hub == nil {
		return
	}
	f.hub.Publish(func(yield func(string) bool) {
		var e merge.Entry
		for _, span := range spans {
			last := ""
			for r := wire.NewReader(span.Rows); r.Len() > 0; {
				key := merge.ReadRow(r, &e)
				if key != last && key < merge.SystemPrefix && !yield(key) {
					return
				}
				last = key
			}
		}
	})
}

// Problem turns the failures that a client should understand into coded errors.
func Problem(err error) error {
	var code api.Code
	switch {
	case errors.Is(err, store.ErrJoining):
		code = api.CodeJoining
	case errors.Is(err, store.ErrRepairing), errors.Is(err, vfs.ErrDamaged):
		code = api.CodeRepairing
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		code = api.CodeDiskFull
	case errors.Is(err, store.ErrDisk):
		code = api.CodeDiskFailed
	case errors.Is(err, compact.ErrNoQuorum):
		code = api.CodeNoQuorum
	case errors.Is(err, store.ErrBusy), errors.Is(err, compact.ErrBusy):
		code = api.CodeUnavailable
	default:
		return err
	}
	return api.Errorf(code, "%v", err)
}

// read runs a query on one view.
func (f *Front) read(query func(*view.View) error) (api.View, error) {
	v, err := f.store.View()
	if err != nil {
		return api.View{}, Problem(err)
	}
	defer v.Close()
	about := f.describe(v.Epoch())
	return about, Problem(query(v))
}

// Get returns a document. With not_found, the result still lists the key's quarantine.
func (f *Front) Get(_ context.Context, key string) (doc api.Doc, about api.View, err error) {
	if err := store.CheckKey(key); err != nil {
		return doc, about, err
	}
	about, err = f.read(func(v *view.View) (err error) {
		if doc, err = v.Get(key); err == nil && doc.Doc == nil {
			return api.Errorf(api.CodeNotFound, "no document has the key %q", key)
		}
		return err
	})
	return doc, about, err
}

// Scan returns a page of documents.
func (f *Front) Scan(ctx context.Context, q api.Query) (api.Page, error) {
	return f.page(ctx, q, (*view.View).Scan)
}

// Conflicts returns a page of the documents that have conflicts.
func (f *Front) Conflicts(ctx context.Context, q api.Query) (api.Page, error) {
	return f.page(ctx, q, (*view.View).Conflicts)
}

func (f *Front) page(ctx context.Context, q api.Query, list func(*view.View, context.Context, api.Query) (api.Page, error)) (page api.Page, err error) {
	about, err := f.read(func(v *view.View) (err error) {
		page, err = list(v, ctx, q)
		return err
	})
	page.View = about
	return page, err
}

// Quarantine returns a page of quarantine entries.
func (f *Front) Quarantine(ctx context.Context, q api.Query) (page api.QuarantinePage, err error) {
	after, ok := view.ParseEntryID(q.After)
	if !ok && q.After != "" {
		return page, api.Errorf(api.CodeBadRequest, "after must be the id of a quarantine entry")
	}
	about, err := f.read(func(v *view.View) (err error) {
		page, err = v.Quarantine(ctx, q.Prefix, after, q.Limit)
		return err
	})
	page.View = about
	return page, err
}

// Digest sums the node's content.
func (f *Front) Digest(ctx context.Context) (api.Digest, error) {
	var sum merge.Digest
	about, err := f.read(func(v *view.View) (err error) {
		sum, err = v.Digest(ctx)
		return err
	})
	return api.Digest{Digest: sum.String(), View: about}, err
}

// Census counts what waits for an operator. It costs as much as a digest.
func (f *Front) Census(ctx context.Context) (census view.Census, err error) {
	_, err = f.read(func(v *view.View) (err error) {
		census, err = v.Census(ctx)
		return err
	})
	return census, err
}

// Write makes the edits, all or none, durably.
func (f *Front) Write(_ context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error) {
	return f.receipt(f.store.Write(edits, idempotencyKey))
}

// Retry writes a quarantine entry afresh.
func (f *Front) Retry(_ context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return f.receipt(f.store.Retry(id, idempotencyKey))
}

// Discard drops a quarantine entry.
func (f *Front) Discard(_ context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return f.receipt(f.store.Discard(id, idempotencyKey))
}

func (f *Front) receipt(r store.Receipt, err error) (api.Receipt, error) {
	out := api.Receipt{View: f.describe(r.Epoch)}
	if err != nil {
		return out, Problem(err)
	}
	out.Change = r.Change.String()
	if r.Version != 0 {
		out.Version = view.FormatVersion(r.Version)
	}
	return out, nil
}

// Epochs lists the chain as far back as the manifest remembers, oldest first.
func (f *Front) Epochs(context.Context) ([]api.Epoch, error) {
	id, m := f.store.Epoch()
	if m == nil {
		return nil, Problem(store.ErrJoining)
	}
	chain := []api.Epoch{view.APIEpoch(id)}
	for i, parent := range m.Ancestors {
		chain[i].Parent = parent.String()
		if id.Number--; id.Number == 1 || i+1 < len(m.Ancestors) { // else its own parent is forgotten
			chain = append(chain, api.Epoch{Number: id.Number, Hash: parent.String()})
		}
	}
	slices.Reverse(chain)
	return chain, nil
}

// RemoveMember shuts a depot out of the swarm. What it has written stays.
func (f *Front) RemoveMember(ctx context.Context, name string) error {
	return f.amend(ctx, name, func(m roster.Member) roster.Member { return roster.Member{Name: m.Name, Removed: true} })
}

// Revoke shuts out one of a depot's certificates, named by its serial number in
// hex. The depot stays a member, and comes back with any other.
func (f *Front) Revoke(ctx context.Context, name, serial string) error {
	// Tools differ over case, colons and leading zeros.
	n, ok := new(big.Int).SetString(strings.ReplaceAll(serial, ":", ""), 16)
	if !ok || n.Sign() <= 0 || n.BitLen() > maxSerialBits {
		return api.Errorf(api.CodeBadRequest, "serial must be a certificate's serial number, in hex")
	}
	return f.amend(ctx, name, func(m roster.Member) roster.Member {
		return roster.Member{Name: m.Name, Revoked: map[string]bool{n.Text(16): true}}
	})
}

// maxSerialBits is RFC 5280's bound.
const maxSerialBits = 160

// Vouch declares that a depot's present run started from its genuine disk.
func (f *Front) Vouch(ctx context.Context, name string) error {
	return f.amend(ctx, name, func(m roster.Member) roster.Member { return roster.Member{Name: m.Name, Vouched: m.Writer} })
}

func (f *Front) amend(ctx context.Context, name string, patch func(roster.Member) roster.Member) error {
	_, err := f.read(func(v *view.View) error {
		list, err := roster.Read(ctx, v)
		if err != nil {
			return err
		}
		m := list.Find(name)
		if m.Name == "" {
			return api.Errorf(api.CodeNotFound, "no member is named %q", name)
		}
		_, err = f.store.WriteSystem(patch(m).Patch())
		return err
	})
	return err
}

// Backup streams all that the node holds now.
func (f *Front) Backup(ctx context.Context, w io.Writer) error {
	_, err := f.read(func(v *view.View) error { return backup.Write(ctx, w, v) })
	return err
}

// Watch returns the hub that changes are published to.
func (f *Front) Watch() *watch.Hub { return f.hub }
