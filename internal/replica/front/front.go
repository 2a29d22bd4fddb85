// Package front is a node's face to its clients: every read and write that
// package httpapi or resp accepts comes here, and goes straight to the store.
//
// Nothing here waits for the protocols' loop, or can reach it: that is why a
// rejoin or a vote cannot stop clients. The loop's only say is a [Freshness].
//
// Every answer names the one view that it came from. What a client should see
// of a failure comes back as an [*api.Error].
package front

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Front answers clients, from any goroutine.
type Front struct {
	self  epoch.Voter // this depot, and the writer that it started as
	store *store.Store
	fresh *Freshness
	hub   *watch.Hub

	// documents admits reads by key, pages those of one page, and surveys those that may pass all
	// of the overlay. They are apart so that a digest, which takes seconds, holds up no page.
	documents, pages, surveys lane

	// retired says that the depot has been removed from the swarm.
	retired atomic.Bool
	isLeaf  bool

	// amending lets each change to the roster see the one before it.
	amending        sync.Mutex
	settingsChanges atomic.Uint64
	revoked         sync.Map // see [Front.NoteRevoked]
	serial          func() string
	tokenCuts       atomic.Pointer[map[roster.Issuer][]clock.Vector]

	leafVouched atomic.Bool
}

// New returns the front of a store. The caller keeps fresh and hub up to date.
func New(self epoch.Voter, s *store.Store, fresh *Freshness, hub *watch.Hub) *Front {
	return &Front{
		self: self, store: s, fresh: fresh, hub: hub,
		documents: make(lane, documentSlots(runtime.NumCPU())), pages: make(lane, pageSlots()), surveys: make(lane, 1),
	}
}

// Watch returns the hub that changes are published to.
func (f *Front) Watch() *watch.Hub { return f.hub }

// SyncLog does now what the node does by itself a second after a write.
func (f *Front) SyncLog() error { return f.store.Sync() }

// Describe says what an answer from that epoch's view was read from.
func (f *Front) Describe(id epoch.ID) api.View {
	return api.View{Epoch: view.APIEpoch(id), Stale: f.fresh.stale(id.Number)}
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
	case errors.Is(err, store.ErrDisk), errors.Is(err, syscall.EIO):
		code = api.CodeDiskFailed
	case errors.Is(err, compact.ErrNoQuorum):
		code = api.CodeNoQuorum
	case errors.Is(err, store.ErrBusy), errors.Is(err, compact.ErrBusy), errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		code = api.CodeUnavailable
	default:
		return err
	}
	return api.Errorf(code, "%v", err)
}

// IsRetired reports whether the depot is known to have been removed from the swarm.
func (f *Front) IsRetired() bool { return f.retired.Load() }
