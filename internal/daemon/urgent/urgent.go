// Package urgent runs a leaf that has urgent prefixes, whose changes must not wait behind its others.
//
// A writer's changes go in order, and a store takes none while it fetches an epoch. So those prefixes get a node of their own, the *lane*:
// a partial leaf in the same process, with its own store, writer and link. The first node, here called the bulk, still gets their keys in its own time.
//
//	urgent.go  the two nodes
//	change.go  a change of the prefixes
//	route.go   which of them answers a request
//	status.go  what operators see of both
//	pages.go   lists that have keys of both
//	wider.go   watches that do
//	feed.go    change feeds that do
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

	state   atomic.Pointer[state]
	written laneWrites

	stop    context.CancelFunc
	running sync.WaitGroup
}

// state is how the keys are divided.
type state struct {
	lane *node.Node // nil if there is none
	// prefixes are the lane's. While they are changing, they are the old and the new together, and
	// only those keys are served that are under both.
	prefixes, served share.Prefixes
	changing         bool
}

// Start is [node.Start]. With no prefixes, it is for a folder that has had some.
func Start(cfg node.Config, prefixes []string) (_ *Leaf, err error) {
	cred, err := credential.Load(cfg.CredentialFile)
	if err != nil {
		return nil, err
	}
	want, err := shareOf(cred.Share(), prefixes)
	if err != nil {
		return nil, err
	}
	l := &Leaf{cfg: cfg, dir: filepath.Join(cfg.DataDir, node.LaneDir), written: laneWrites{byPrefix: map[string]*node.Writes{}}}
	cfg.Leaf.Ceded = want.Read
	cfg.Sibling = func() (*node.Node, bool) {
		if s := l.state.Load(); s != nil {
			return s.lane, !s.changing
		}
		return nil, false
	}
	if l.Node, err = node.Start(cfg); err != nil {
		return nil, err
	}
	if err := l.openLane(cred.Share(), want); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func shareOf(certified share.Share, prefixes []string) (share.Share, error) {
	for _, prefix := range prefixes {
		if zone := api.ZoneOf(prefix); zone != "" && prefix != api.ZonePrefix(zone) {
			return share.Share{}, fmt.Errorf("%q is only part of a zone; make all of %q urgent", prefix, api.ZonePrefix(zone))
		}
	}
	return certified.Part(prefixes)
}

func (l *Leaf) openLane(certified, want share.Share) error {
	disk, lock, err := vfs.OS(l.dir)
	if err != nil {
		return err
	}
	l.disk, l.unlock = disk, lock.Close
	have, err := l.loadShare()
	if err != nil {
		return err
	}
	s := &state{prefixes: share.PrefixesOf(slices.Concat(have.Read, want.Read)...), served: have.Read.Within(want.Read)}
	s.changing = !slices.Equal(have.Read, want.Read) || !want.IsPartial()
	keys := want
	if _, err := os.Stat(filepath.Join(l.dir, node.LaneStoreDir)); !want.IsPartial() && !errors.Is(err, fs.ErrNotExist) {
		if keys, err = partingShare(certified, have); err != nil {
			return err
		}
	}
	var ctx context.Context
	if ctx, l.stop = context.WithCancel(context.Background()); keys.IsPartial() {
		if s.lane, err = l.startLane(keys); err != nil {
			return err
		}
		l.written.begin(s)
	}
	if l.state.Store(s); want.IsPartial() {
		l.running.Go(func() { l.tellWiderWatches(ctx, s.lane) })
	}
	l.running.Go(func() { l.keepChanging(ctx, have, want) })
	return nil
}

// loadShare returns the zero share if no lane has had clients.
func (l *Leaf) loadShare() (share.Share, error) {
	var text string
	switch err := node.LaneShare.Load(l.disk, node.LaneShareVersion, func(body []byte) error { text = string(body); return nil }); {
	case errors.Is(err, fs.ErrNotExist):
		return share.Share{}, nil
	case err != nil:
		return share.Share{}, fmt.Errorf("read the urgent prefixes from %s: %w", l.dir, err)
	}
	return share.Parse(text)
}

func (l *Leaf) saveShare(keys share.Share) error {
	return node.LaneShare.Save(l.disk, node.LaneShareVersion, []byte(keys.Encode()))
}

func (l *Leaf) startLane(keys share.Share) (*node.Node, error) {
	cfg := l.cfg
	cfg.DataDir, cfg.Memory, cfg.Alarms, cfg.Log = filepath.Join(l.dir, node.LaneStoreDir), memory.Least, nil, cfg.Log.With("lane", "urgent")
	cfg.Leaf.Lane, cfg.Leaf.Pace, cfg.Leaf.MonthlyBytes = keys.Encode(), lanePace, 0
	cfg.Sibling = func() (*node.Node, bool) { return l.Node, true }
	return node.Start(cfg)
}

// Close stops both nodes. Clients' requests must have ended.
func (l *Leaf) Close() (err error) {
	if l.stop != nil {
		l.stop()
	}
	l.running.Wait()
	err = l.Node.Close()
	if s := l.state.Load(); s != nil && s.lane != nil {
		err = errors.Join(err, s.lane.Close())
	}
	if l.unlock != nil {
		err = errors.Join(err, l.unlock())
	}
	return err
}
