package fork

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const (
	// ListedPrefix has a [Listed] for each write that an operator must settle.
	ListedPrefix = "fork/listed/"
	// MarkPrefix has a mark for each key that has been dealt with. It is written in one batch with the key's edits, so they are never made twice.
	MarkPrefix = "fork/carried/"

	writers = 32
	// Below these a value fits in a [Listed] as it is, and a piece of text does however it is escaped.
	plainBytes, textBytes = api.MaxDocBytes / 4, api.MaxDocBytes / 8
)

// ErrNoFork refuses two sides that will trade their writes by themselves, which would then count twice, or that never had one past.
var ErrNoFork = errors.New("these are not two sides of a fork")

// Action is what was done about a write.
type Action string

// The actions.
const (
	Created     Action = "created"
	Deleted     Action = "deleted"
	Patched     Action = "patched"
	Incremented Action = "incremented"
	Revoked     Action = "revoked"
	// Held is a write that is now under [ListedPrefix].
	Held Action = "listed"
	// ByHand is a setting that the operator must make again, if it is wanted.
	ByHand Action = "by-hand"
)

// Step reports one action.
type Step struct {
	Action Action `json:"action"`
	Key    string `json:"key"`
	Why    string `json:"why,omitempty"`
}

// Carry is one run.
type Carry struct {
	// Forked and Kept are the two sides at one moment. Base is from before the fork, and may be nil.
	Forked, Kept, Base *view.View
	// Share is the keys that Forked has, if it is a partial leaf's. It does not speak for those under Urgent, which its lane has.
	Share  share.Share
	Urgent share.Prefixes
	// IsKnownFork says that the other store of the same leaf has forked, so that this one will not catch up by itself either.
	IsKnownFork bool
	// Aside has the forked side's values that no document shows, such as superseded ones. It may repeat some.
	Aside []lists.Copied
	// KeptAside has those of the kept side.
	KeptAside []lists.Copied
	Sightings Sightings
	// Absent is set by a run: see [Carry.findAbsent].
	Absent []string
	// To is the kept side, and Now its clock.
	To     *client.Client
	Now    func() (time.Time, error)
	DryRun bool
	// Report is called for one step at a time.
	Report func(Step) error

	clocks    clocks
	sums      sums
	lapses    lapses
	copy      string // the name of Forked among the copies
	copies    map[string]*forkedCopy
	reporting sync.Mutex
}

// Run makes the writes. If it fails, run it again.
func (c *Carry) Run(ctx context.Context) (err error) {
	c.clocks = clocks{forked: c.Forked.Overlay.Clock(), kept: c.Kept.Overlay.Clock()}
	if c.Base != nil {
		c.clocks.base = c.Base.Overlay.Clock()
	}
	if err := c.checkFork(); err != nil {
		return err
	}
	if c.Absent, err = c.findAbsent(ctx); err != nil {
		return err
	}
	c.sums, c.lapses = c.findPartings(), c.readLapses()
	if err := c.carrySettings(ctx); err != nil {
		return err
	}
	if err := c.readCopies(ctx); err != nil {
		return err
	}
	if err := c.recordCopy(ctx, false); err != nil {
		return err
	}
	if err := c.carryKeys(ctx); err != nil {
		return err
	}
	return c.recordCopy(ctx, true)
}

func (c *Carry) carryKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	err := c.eachTask(ctx, func(t *task) {
		group.Go(func() error {
			if err := c.carry(ctx, t); err != nil {
				return fmt.Errorf("carry %q over: %w", t.mark.Key, err)
			}
			return nil
		})
	})
	return cmp.Or(group.Wait(), err)
}

func (c *Carry) checkFork() error {
	earlier, later := c.Forked.Snapshot.Manifest(), c.Kept.Snapshot.Manifest()
	if earlier.Number > later.Number {
		earlier, later = later, earlier
	}
	switch {
	case !anyWithin(c.clocks.kept, firstChanges(c.Forked)):
		return fmt.Errorf("%w: they are of different swarms", ErrNoFork)
	case follows(later, earlier) && !c.IsKnownFork:
		return fmt.Errorf("%w: epoch %s leads to %s, so they catch up by themselves", ErrNoFork, earlier.ID(), later.ID())
	}
	return nil
}

// follows goes by the cuts once the later manifest no longer lists the earlier one's number.
func follows(later, earlier *snapshot.Manifest) bool {
	if later.Number-earlier.Number > uint64(len(later.Ancestors)) {
		return later.Cut.Includes(earlier.Cut)
	}
	return later.ID() == earlier.ID() || later.Descends(earlier.ID())
}

func (c *Carry) eachTask(ctx context.Context, do func(*task)) error {
	marks, err := c.readMarks(ctx)
	if err != nil {
		return err
	}
	held, err := c.readHeld(ctx)
	if err != nil {
		return err
	}
	visit := func(key string, forked, kept *view.Traced) error {
		if c.Share.CheckRead(key) != nil || c.Urgent.Has(key) {
			return nil
		}
		t, err := c.task(ctx, key, forked, kept, held[key], marks[key])
		if delete(held, key); t != nil {
			do(t)
		}
		return cmp.Or(err, ctx.Err())
	}
	if err := inStep(c.forkedDocs(ctx), c.Kept.TraceAll(ctx), visit); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(held)) {
		if err := visit(key, new(view.Traced), new(view.Traced)); err != nil {
			return err
		}
	}
	return nil
}

// forkedDocs also yields a bare key for each document of an exact base that has gone, since the kept side may lack that too.
func (c *Carry) forkedDocs(ctx context.Context) iter.Seq2[view.Traced, error] {
	if !c.sums.baseIsExact {
		return c.Forked.TraceAll(ctx)
	}
	return func(yield func(view.Traced, error) bool) {
		enough := errors.New("the caller has stopped")
		err := inStep(c.Forked.TraceAll(ctx), c.Base.TraceAll(ctx), func(key string, forked, _ *view.Traced) error {
			if forked.Key = key; !yield(*forked, nil) {
				return enough
			}
			return nil
		})
		if err != nil && !errors.Is(err, enough) {
			yield(view.Traced{}, err)
		}
	}
}

// inStep visits each key of two sorted lists once. The side that lacks it gets an empty document.
func inStep(a, b iter.Seq2[view.Traced, error], visit func(key string, a, b *view.Traced) error) error {
	nextA, stopA := iter.Pull2(a)
	defer stopA()
	nextB, stopB := iter.Pull2(b)
	defer stopB()
	x, errA, moreA := nextA()
	y, errB, moreB := nextB()
	for errA == nil && errB == nil && (moreA || moreB) {
		takeA, takeB := moreA && (!moreB || x.Key <= y.Key), moreB && (!moreA || y.Key <= x.Key)
		var left, right view.Traced
		if takeA {
			left = x
		}
		if takeB {
			right = y
		}
		if err := visit(cmp.Or(left.Key, right.Key), &left, &right); err != nil {
			return err
		}
		if takeA {
			x, errA, moreA = nextA()
		}
		if takeB {
			y, errB, moreB = nextB()
		}
	}
	return cmp.Or(errA, errB)
}

func digest(v any) string {
	text, _ := json.Marshal(v) // all its JSON has been parsed before
	return fmt.Sprintf("%.16x", sha256.Sum256(text))
}

// eachKept visits the kept side's documents under a prefix.
func (c *Carry) eachKept(ctx context.Context, prefix string, visit func(api.Doc) error) error {
	for q := (api.Query{Prefix: prefix, Limit: api.MaxPageLimit}); ; {
		page, err := c.Kept.Scan(ctx, q)
		if err != nil {
			return err
		}
		for _, doc := range page.Docs {
			if err := visit(doc); err != nil {
				return fmt.Errorf("read %s: %w", doc.Key, err)
			}
		}
		if page.Next == nil {
			return nil
		}
		q.After = *page.Next
	}
}
