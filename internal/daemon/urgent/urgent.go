// Package urgent runs a leaf that has urgent prefixes, whose changes must not wait behind its others.
//
// A writer's changes go in order, and a store takes none while it fetches an epoch. So those prefixes get a node of their own, the *lane*:
// a partial leaf in the same process, with its own store, writer and link. The first node, here called the bulk, still gets their keys in its own time.
//
//	urgent.go  the two nodes, and a change of the prefixes
//	route.go   which of them answers a request
//	status.go  what operators see of both
//	pages.go   lists that have keys of both
//
// The caller must close a [Leaf] that it started. See journal 273.
package urgent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

const (
	lanePace = 100 * time.Millisecond
	// sharesFile has the lane's share, from before its first client until after its last.
	sharesFile, sharesVersion = "share", 1
	// tryFor bounds each step of a hand-over, which is then tried again.
	tryFor = 10 * time.Second
)

// Leaf answers as a [node.Node] does. The one that it embeds is the bulk.
type Leaf struct {
	*node.Node
	cfg    node.Config
	dir    string // the lane's
	disk   vfs.FS
	unlock func() error

	state atomic.Pointer[state]

	stop     context.CancelFunc
	changing sync.WaitGroup
}

// state is how the keys are divided.
type state struct {
	lane *node.Node // nil if there is none
	// prefixes are the lane's. While they are changing, they are the old and the new together, and nobody answers for them.
	prefixes share.Prefixes
	changing bool
}

// Start is [node.Start]. With no prefixes, it is for a folder that has had some.
func Start(cfg node.Config, prefixes []string) (_ *Leaf, err error) {
	want, err := shareOf(cfg, prefixes)
	if err != nil {
		return nil, err
	}
	l := &Leaf{cfg: cfg, dir: filepath.Join(cfg.DataDir, node.LaneDir)}
	cfg.Sibling = func() (*node.Node, bool) {
		if s := l.state.Load(); s != nil {
			return s.lane, !s.changing
		}
		return nil, false
	}
	if l.Node, err = node.Start(cfg); err != nil {
		return nil, err
	}
	if err := l.openLane(want); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func shareOf(cfg node.Config, prefixes []string) (share.Share, error) {
	for _, prefix := range prefixes {
		if zone := api.ZoneOf(prefix); zone != "" && prefix != api.ZonePrefix(zone) {
			return share.Share{}, fmt.Errorf("%q is only part of a zone; make all of %q urgent", prefix, api.ZonePrefix(zone))
		}
	}
	cred, err := credential.Load(cfg.CredentialFile)
	if err != nil {
		return share.Share{}, err
	}
	return cred.Share().Part(prefixes)
}

func (l *Leaf) openLane(want share.Share) error {
	disk, lock, err := vfs.OS(l.dir)
	if err != nil {
		return err
	}
	l.disk, l.unlock = disk, lock.Close
	have, err := l.loadShare()
	if err != nil {
		return err
	}
	s := &state{prefixes: share.PrefixesOf(slices.Concat(have.Read, want.Read)...), changing: have.Encode() != want.Encode() || !have.IsPartial()}
	if have.IsPartial() {
		if s.lane, err = l.startLane(have); err != nil {
			return err
		}
	}
	if l.state.Store(s); s.changing {
		var ctx context.Context
		ctx, l.stop = context.WithCancel(context.Background())
		l.changing.Go(func() { l.keepChanging(ctx, want) })
	}
	return nil
}

// The share is kept twice, since to lose it would be to lose the lane's writes.
var shareFiles = vfs.Pair{sharesFile, sharesFile + ".copy"}

// loadShare returns the zero share if no lane has had clients.
func (l *Leaf) loadShare() (share.Share, error) {
	var text string
	switch err := shareFiles.Load(l.disk, sharesVersion, func(body []byte) error { text = string(body); return nil }); {
	case errors.Is(err, fs.ErrNotExist):
		return share.Share{}, nil
	case err != nil:
		return share.Share{}, fmt.Errorf("read the urgent prefixes from %s: %w", l.dir, err)
	}
	return share.Parse(text)
}

func (l *Leaf) saveShare(keys share.Share) error {
	return shareFiles.Save(l.disk, sharesVersion, []byte(keys.Encode()))
}

func (l *Leaf) startLane(keys share.Share) (*node.Node, error) {
	cfg := l.cfg
	cfg.DataDir, cfg.Memory, cfg.Alarms, cfg.Log = filepath.Join(l.dir, node.LaneStoreDir), memory.Least, nil, cfg.Log.With("lane", "urgent")
	cfg.Leaf.Lane, cfg.Leaf.Pace, cfg.Leaf.MonthlyBytes = keys.Encode(), lanePace, 0
	cfg.Sibling = func() (*node.Node, bool) { return l.Node, true }
	return node.Start(cfg)
}

func (l *Leaf) keepChanging(ctx context.Context, want share.Share) {
	for _, step := range []func(context.Context, share.Share) error{l.retireLane, l.beginLane} {
		for err := step(ctx, want); err != nil; err = step(ctx, want) {
			l.cfg.Log.Debug("cannot yet change the urgent prefixes", "error", err)
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
		}
	}
	l.cfg.Log.Info("the urgent prefixes are in force", "prefixes", want.Read)
}

// retireLane deletes the lane, once the bulk and another depot have all that it has.
func (l *Leaf) retireLane(ctx context.Context, _ share.Share) error {
	if s := l.state.Load(); s.lane != nil {
		if err := handOver(ctx, s.lane, l.Node); err != nil {
			return err
		}
		l.state.Store(&state{prefixes: s.prefixes, changing: true})
		_ = s.lane.Close() // it is about to be deleted
	}
	if err := l.saveShare(share.Share{}); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(l.dir, node.LaneStoreDir))
}

// beginLane gives clients a new lane, once that has all that they have written to the bulk.
func (l *Leaf) beginLane(ctx context.Context, want share.Share) (err error) {
	s := *l.state.Load()
	if !want.IsPartial() {
		l.state.Store(new(state))
		return os.RemoveAll(l.dir)
	} else if s.lane == nil {
		if s.lane, err = l.startLane(want); err != nil {
			return err
		}
		l.state.Store(&s)
	}
	if err = handOver(ctx, l.Node, s.lane); err == nil {
		err = l.saveShare(want)
	}
	if err == nil {
		l.state.Store(&state{lane: s.lane, prefixes: want.Read})
	}
	return err
}

func handOver(ctx context.Context, from, to *node.Node) error {
	if copies, err := from.AwaitCopies(ctx, "", 2, tryFor); copies < 2 {
		return errors.Join(err, errors.New("the leaf's writes have yet to leave it"))
	}
	// The view's age stands for the writes that other depots have made for its clients.
	if err := errors.Join(to.AwaitViewOf(ctx, to.TimeOfDay(), tryFor), to.AwaitWritesOf(ctx, from, tryFor)); err != nil {
		return err
	}
	return to.TakeKeysOf(ctx, from)
}

// Close stops both nodes. Clients' requests must have ended.
func (l *Leaf) Close() (err error) {
	if l.stop != nil {
		l.stop()
	}
	l.changing.Wait()
	err = l.Node.Close()
	if s := l.state.Load(); s != nil && s.lane != nil {
		err = errors.Join(err, s.lane.Close())
	}
	if l.unlock != nil {
		err = errors.Join(err, l.unlock())
	}
	return err
}
