package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// This file has what package urgent needs of the two nodes that it joins.

// LaneDir is the folder, within a leaf's, for its urgent prefixes. The node that has them is in LaneStoreDir within that.
const LaneDir, LaneStoreDir = "urgent", "store"

// HasLane reports whether a data folder has one.
func HasLane(dataDir string) bool {
	_, err := os.Stat(filepath.Join(dataDir, LaneDir))
	return err == nil
}

func verifyLane(ctx context.Context, dataDir string, progress func(store.Finding)) error {
	dir := filepath.Join(dataDir, LaneDir, LaneStoreDir)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	progress(store.Finding{Part: LaneDir + "/" + LaneShare[0], Err: inspectLaneShare(dataDir)})
	_, err := Verify(ctx, dir, func(f store.Finding) { progress(store.Finding{Part: LaneDir + "/" + f.Part, Err: f.Err}) })
	return err
}

// LaneShare is in [LaneDir], and has the prefixes that the lane has served.
// It is kept twice, since without it the leaf cannot tell which keys have moved.
var LaneShare = vfs.Pair{"share", "share.copy"}

// LaneShareVersion is that of those files.
const LaneShareVersion = 1

func inspectLaneShare(dataDir string) error {
	disk, unlock, err := openExisting(filepath.Join(dataDir, LaneDir))
	if err != nil {
		return err
	}
	defer unlock.Close()
	return LaneShare.Inspect(disk, LaneShareVersion)
}

var errHasLane = errors.New("this data folder has been used with --urgent, and may have writes under those prefixes that have yet to leave. " +
	"Run it with --upstream and no --urgent until its folder " + LaneDir + " has gone")

var errLaneCannotFound = errors.New("this data folder has been used with --urgent, so it cannot become a full node's. Refound at another, and start this leaf with its ticket")

// pair completes a replica's settings.
func (n *Node) pair(cfg Config, rc *replica.Config) {
	if cfg.Sibling == nil {
		return
	}
	if cfg.Leaf.Lane != "" {
		rc.Share, _ = share.Parse(cfg.Leaf.Lane) // its caller has encoded it
		n.bulk = func() *Node { bulk, _ := cfg.Sibling(); return bulk }
	}
	rc.Sibling = func() (*replica.Replica, bool) {
		other, settled := cfg.Sibling()
		if other == nil {
			return nil, settled
		}
		return other.replica, settled
	}
	rc.Leaf.UsedBytes = func(month time.Time) int64 {
		bytes := n.meter.MonthBytes(month)
		if other, _ := cfg.Sibling(); other != nil {
			bytes += other.meter.MonthBytes(month)
		}
		return bytes
	}
}

// Writes is all that had been written at a node by some moment, with what that rests on.
type Writes struct {
	at          *store.Store
	epochNumber uint64
	beyond      clock.Vector
}

// Writes returns those so far.
func (n *Node) Writes() *Writes {
	w := &Writes{at: n.replica.Store()}
	w.epochNumber, w.beyond = w.at.AllWrites()
	return w
}

// EarlierWrites is [Node.Writes] for a start. Of its epoch they need only the changes that bear the node's name, and there may be none.
func (n *Node) EarlierWrites() *Writes {
	w := n.Writes()
	w.epochNumber = 0
	for _, d := range w.at.WrittenBy(w.at.ShownClock(), func(name string) bool { return name == n.Name() }).Dots() {
		w.beyond.Raise(d)
	}
	return w
}

// With adds some earlier ones, which may be nil, and the "change" of an answer, which may be empty.
func (w *Writes) With(earlier *Writes, change string) *Writes {
	dots, _ := front.ParseChange(change)
	if earlier != nil {
		dots = append(dots, earlier.beyond.Dots()...)
	}
	for _, d := range dots {
		w.beyond.Raise(d)
	}
	return w
}

// Include reports whether they are known to have all of some later ones.
func (w *Writes) Include(later *Writes) bool {
	return w.epochNumber == later.epochNumber && len(later.beyond.Beyond(w.beyond)) == 0
}

// showsWrites leaves out what their own node has since given up, as it does a dead upstream's changes.
func (n *Node) showsWrites(ctx context.Context, w *Writes) bool {
	held, needed := w.at.ShownClock(), clock.Vector{}
	for writer, seq := range w.beyond {
		needed[writer] = min(seq, held[writer])
	}
	return n.showsAll(ctx, w.epochNumber, needed)
}

// AwaitWrites waits until this leaf shows those of another node of this process. It asks for an update at once.
func (n *Node) AwaitWrites(ctx context.Context, writes []*Writes, wait time.Duration) error {
	return n.awaitWrites(ctx, writes, wait, n.replica.Hurry)
}

// AwaitWithinBudget is [Node.AwaitWrites] for requests that may come all day. They bring no update sooner than the leaf can afford it.
func (n *Node) AwaitWithinBudget(ctx context.Context, writes []*Writes, wait time.Duration) error {
	return n.awaitWrites(ctx, writes, wait, n.replica.HurryWithinBudget)
}

func (n *Node) awaitWrites(ctx context.Context, writes []*Writes, wait time.Duration, hurry func()) error {
	isLacking := func(w *Writes) bool { return !n.showsWrites(ctx, w) }
	return n.hurryUntil(ctx, wait, hurry, func() bool { return !slices.ContainsFunc(writes, isLacking) })
}

func (n *Node) showsAll(ctx context.Context, epochNumber uint64, changes clock.Vector) bool {
	id, _ := n.replica.Store().Epoch()
	shown, err := n.Shows(ctx, changes, front.Scope{})
	return id.Number >= epochNumber && shown && err == nil
}

// TakeOverFrom waits until this leaf shows all that another node of this process does, whatever its budget, and then takes that one's idempotency keys.
func (n *Node) TakeOverFrom(ctx context.Context, other *Node, wait time.Duration) error {
	from := other.replica.Store()
	return n.replica.Store().TakeKeysOf(ctx, from, func() error {
		if err := n.onLoop(ctx, func() { n.replica.LiftBudget(true) }); err != nil {
			return err
		}
		number, shown := from.AllChanges()
		now := n.TimeOfDay() // the view's age stands for the writes that depots have made for it, and that it has yet to show
		if err := n.hurryUntil(ctx, wait, n.replica.Hurry, func() bool { return n.AsOf().After(now) && n.showsAll(ctx, number, shown) }); err != nil {
			return err // the fetch goes on, for the next try
		}
		return n.onLoop(ctx, func() { n.replica.LiftBudget(false) })
	})
}

// HasWritten reports that the node had changes of its own when it started, which no epoch held.
func (n *Node) HasWritten() bool { return len(n.replica.Store().OwnChanges()) > 1 }

// Voters counts those of the node's epoch.
func (n *Node) Voters() int {
	if _, manifest := n.replica.Store().Epoch(); manifest != nil {
		return len(manifest.Voters)
	}
	return 0
}

func (n *Node) hurryUntil(ctx context.Context, wait time.Duration, hurry func(), holds func() bool) error {
	var askedAt time.Time
	for began := time.Now(); !holds(); time.Sleep(lookEvery) {
		if ctx.Err() != nil || time.Since(began) > wait {
			return api.Errorf(api.CodeUnavailable, "some of this leaf's writes under its urgent prefixes have yet to come back with its other keys")
		} else if time.Since(askedAt) > time.Second {
			askedAt = time.Now()
			_ = n.onLoop(ctx, func() { n.replica.ExpectOthers(); hurry() }) // if the node is stopping, the wait ends by itself
		}
	}
	return nil
}
