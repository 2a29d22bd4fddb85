package urgent

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

// The lane keeps its store through a change, as any partial leaf does. Keys that move are served by neither node, until
// the one that they move to shows all that the other does. Only then is the new share saved. See journal 392.

// partingShare is for a lane that is to go. It must still link, to hand in its writes, so it takes what the certificate allows.
func partingShare(certified, had share.Share) (share.Share, error) {
	prefixes, anyKey := had.Read, "\x01"
	if certified.IsPartial() {
		prefixes, anyKey = prefixes.Within(certified.Read), certified.Read[0]
	}
	if len(prefixes) == 0 {
		prefixes = share.Prefixes{anyKey}
	}
	return certified.Part(prefixes)
}

func (l *Leaf) keepChanging(ctx context.Context, have, want share.Share) {
	for err := l.change(ctx, have, want); err != nil; err = l.change(ctx, have, want) {
		l.cfg.Log.Debug("cannot yet change the urgent prefixes", "error", err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
	l.cfg.Log.Info("the urgent prefixes are in force", "prefixes", want.Read)
}

// change also runs if no key moves, since to save the share mends a bad copy of it.
func (l *Leaf) change(ctx context.Context, have, want share.Share) error {
	s := l.state.Load()
	if s.lane != nil && (!slices.Equal(s.served, have.Read) || !have.IsPartial() && (!want.IsPartial() || s.lane.HasWritten())) {
		if err := handOver(ctx, s.lane, l.Node, !want.IsPartial()); err != nil {
			return err
		}
	}
	if l.written.handedOver(); !want.IsPartial() {
		return l.dropLane()
	}
	if !slices.Equal(s.served, want.Read) {
		if err := handOver(ctx, l.Node, s.lane, false); err != nil {
			return err
		}
	}
	if err := l.saveShare(want); err != nil {
		return err
	}
	l.state.Store(&state{lane: s.lane, prefixes: want.Read, served: want.Read})
	return nil
}

func (l *Leaf) dropLane() error {
	if s := l.state.Load(); s.lane != nil {
		l.state.Store(&state{prefixes: s.prefixes, changing: true})
		_ = s.lane.Close() // it is about to be deleted
	}
	// Half a store might not open, so it goes in one step.
	if err := l.disk.Rename(node.LaneStoreDir, "gone-"+time.Now().Format("20060102-150405")); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	} else if err := l.saveShare(share.Share{}); err != nil {
		return err
	}
	l.state.Store(new(state))
	return os.RemoveAll(l.dir)
}

// handOver waits until one node can answer for the other's keys. If that one goes, and this could not hand its writes back, two depots must have them.
func handOver(ctx context.Context, from, to *node.Node, goes bool) error {
	want := 2
	if goes && to.IsPartial() && to.Voters() > 1 {
		want++
	}
	if copies, err := from.AwaitCopies(ctx, "", want, tryFor); copies < want {
		return errors.Join(err, errors.New("the leaf's writes have yet to leave it"))
	}
	return to.TakeOverFrom(ctx, from, tryFor)
}
