package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// beatenAway has a depot write a and b, of which another then beats a. That one folds the first one's bundle, and so many epochs after.
func beatenAway(t *testing.T, later int) (returner, folder *depot, listed *[]string) {
	depots, listed := depotsApart(t, 2, 2), new([]string)
	returner, folder = depots[0], depots[1]
	returner.cfg.Superseded = func(values []store.Superseded) error {
		for _, v := range values {
			*listed = append(*listed, fmt.Sprint(v.Key, v.Path.Pointer(), "=", v.Value, " by ", v.By))
		}
		return nil
	}
	folder.cfg.Name, folder.cfg.Wall = "lima", func() time.Time { return time.UnixMilli(9000) }
	returner.crash()
	folder.crash()
	patch := func(d *depot, key, doc string) {
		_, err := d.Write([]api.Edit{{Op: api.Patch, Key: key, Doc: []byte(doc)}}, "")
		noError(t, err)
	}
	patch(returner, "a", `{"s":"early"}`)
	patch(returner, "b", `{"s":"alone","o":1}`)
	patch(folder, "b", `{"o":{"x":1}}`)
	patch(folder, "b", `{"o":{"x":2}}`) // what an object has beaten must stay
	patch(folder, "a", `{"s":"late"}`)
	b := returner.seal(0, nil)
	noError(t, folder.Slices().Keep(b.Slices...))
	parent, m := folder.Epoch()
	plan := epoch.Plan{Cut: folder.Clock(), Voters: m.Voters, Dropping: []clock.Dot{{Writer: returner.Writer()}}}
	plan.Cut.Merge(b.Upto)
	var kept keptLapses
	id, err := folder.FoldKeeping(t.Context(), parent, plan, &kept)
	if noError(t, err); !slices.Equal(kept, []string{`oslo a/s="early"`}) {
		t.Fatalf("the fold handed out %q", kept)
	}
	snap, err := folder.Shelf().Open(id)
	noError(t, errors.Join(err, folder.Adopt(snap)))
	folder.Swap(snap)
	if entries, _ := snap.Get("a"); crdt.Resolve(entries, snap.Outlook()).HasConflicts() {
		t.Fatal("the beaten value is in the epoch")
	}
	for range later {
		noError(t, folder.compact())
	}
	return returner, folder, listed
}

// adoptFrom fetches another depot's epoch.
func (d *depot) adoptFrom(other *depot, built ...func(epoch.ID, *snapshot.Builder)) error {
	source, ctx := other.Snapshot(), d.t.Context()
	defer source.Close()
	b, err := d.Shelf().Build(ctx, source.Manifest(), nil)
	noError(d.t, err)
	defer b.Close()
	for _, rng := range b.Missing() {
		difference, err := source.Difference(ctx, rng, 0)
		noError(d.t, errors.Join(err, b.Apply(ctx, rng, 0, difference)))
	}
	for _, then := range built {
		then(source.ID(), b)
	}
	snap, err := b.Finish(ctx)
	noError(d.t, err)
	defer snap.Close()
	return d.Adopt(snap)
}

// word swaps to an epoch that the depot has adopted, and returns what it then says of the one that dropped values.
func (d *depot) word(folder *depot, copiedUpto uint64) store.Word {
	id, _ := folder.Epoch()
	if shown, _ := d.Epoch(); shown != id {
		snap, err := d.Shelf().Open(id)
		noError(d.t, err)
		d.Swap(snap)
	}
	_, err := d.SayListed(copiedUpto)
	noError(d.t, err)
	return d.WordOf("oslo", 2)
}

func TestADepotListsWhatAFoldDroppedBeforeItAdoptsAnyLaterEpoch(t *testing.T) {
	for later := range 2 {
		returner, folder, listed := beatenAway(t, later)
		noError(t, returner.adoptFrom(folder))
		if !slices.Equal(*listed, []string{`a/s="early" by lima`}) {
			t.Errorf("%d epochs later, the depot lists %q", later, *listed)
		}
		if before, after := returner.word(folder, 0), returner.word(folder, 3); before != store.NoWord || after != store.AllListed {
			t.Errorf("%d epochs later, its word is %d before its list is copied, and %d after", later, before, after)
		}
	}
}

func TestADepotListsWhatWasDroppedFromAnEndedDocumentOrSaysThatItCannot(t *testing.T) {
	for deleted, want := range map[string]store.Word{"a": store.AllListed, "ab": store.SomeMissed} {
		returner, folder, listed := beatenAway(t, 0)
		for _, key := range deleted {
			_, err := folder.Write([]api.Edit{{Op: api.Delete, Key: string(key)}}, "")
			noError(t, err)
		}
		noError(t, folder.compact())
		noError(t, returner.adoptFrom(folder))
		if said := returner.word(folder, 3); said != want || (len(*listed) == 1) != (want == store.AllListed) {
			t.Errorf("with %s deleted, it lists %q and its word is %d", deleted, *listed, said)
		}
	}
}

func TestAnyNodeKnowsThatAListLacksDroppedValuesUntilCustodiansHaveCountedThem(t *testing.T) {
	returner, folder, _ := beatenAway(t, 0)
	id, _ := folder.Epoch()
	noError(t, folder.SayStoodIn(returner.cfg.Name, id.Number, "one", 0))
	if !folder.LacksDropped(returner.cfg.Name) || folder.LacksDropped(folder.cfg.Name) {
		t.Error("it does not know whose list is short")
	}
	noError(t, folder.SayStoodIn(returner.cfg.Name, id.Number, "another", 1))
	if folder.LacksDropped(returner.cfg.Name) {
		t.Error("the list is short, though all that was dropped is in it")
	}
}

func TestADepotThatCannotListStaysOnItsEpoch(t *testing.T) {
	returner, folder, _ := beatenAway(t, 0)
	full := errors.New("the disk is full")
	returner.cfg.Superseded = func([]store.Superseded) error { return full }
	returner.crash()
	if err := returner.adoptFrom(folder); !errors.Is(err, full) {
		t.Fatalf("adopting gave %v", err)
	}
	if returner.crash(); !strings.Contains(returner.shows("a"), "early") {
		t.Error("the depot has lost sight of its value")
	}
}

func TestADiskThatLacksTheBacklogDoesNotSayThatItHasListedIt(t *testing.T) {
	returner, folder, _ := beatenAway(t, 0)
	oldCopy := depotsApart(t, 2, 3)[2]
	oldCopy.cfg.Superseded = returner.cfg.Superseded
	oldCopy.crash()
	if noError(t, oldCopy.adoptFrom(folder)); oldCopy.word(folder, 2) != store.SomeMissed {
		t.Error("the custodians would let go of a value that no list has")
	}
}

func TestADepotWithNoSnapshotAdoptsTheEpochAndLeavesTheListingToCustodians(t *testing.T) {
	returner, folder, _ := beatenAway(t, 0)
	returner.cfg.Superseded = func([]store.Superseded) error { return store.ErrRepairing }
	returner.crash()
	if noError(t, returner.adoptFrom(folder)); returner.word(folder, 2) != store.SomeMissed {
		t.Error("the custodians would let go of a value that no list has")
	}
}

func TestASearchAheadListsNothingBeforeTheEpochIsAdoptedNorWhatIsOverwrittenMeanwhile(t *testing.T) {
	for key, want := range map[string]int{"a": 0, "b": 1} {
		returner, folder, listed := beatenAway(t, 0)
		var log strings.Builder
		returner.cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
		if returner.crash(); want > 0 { // so that its values are in a table
			noError(t, returner.Checkpoint(t.Context()))
		}
		noError(t, returner.adoptFrom(folder, func(id epoch.ID, b *snapshot.Builder) {
			if returner.LookAhead(t.Context(), id, b); len(*listed) > 0 {
				t.Errorf("it lists %q of a mere candidate", *listed)
			}
			_, err := returner.Write([]api.Edit{{Op: api.Patch, Key: key, Doc: []byte(`{"s":"later"}`)}}, "")
			noError(t, err)
		}))
		if len(*listed) != want || returner.word(folder, 2) != store.AllListed || !strings.Contains(log.String(), "ahead=true") {
			t.Errorf("after a write to %s it lists %q, and logs %s", key, *listed, &log)
		}
	}
}

func TestSuspectsThatWereGatheredForAPlanServeOnlyItsEpoch(t *testing.T) {
	for _, isSamePlan := range []bool{true, false} {
		returner, folder, listed := beatenAway(t, 0)
		var log strings.Builder
		returner.cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
		returner.crash()
		_, m := folder.Epoch()
		plan := epoch.Plan{Cut: m.Cut, Dropping: []clock.Dot{{Writer: m.Drops[0].Backlogs[0].Writer}}}
		if !isSamePlan {
			plan.Dropping[0].Seq++ // it leaves out the value that is dropped
		}
		returner.ExpectDrops(t.Context(), plan)
		noError(t, returner.adoptFrom(folder, func(id epoch.ID, b *snapshot.Builder) { returner.LookAhead(t.Context(), id, b) }))
		if !slices.Equal(*listed, []string{`a/s="early" by lima`}) || !strings.Contains(log.String(), fmt.Sprint("ahead=true expected=", isSamePlan)) {
			t.Errorf("it lists %q, and logs %s", *listed, &log)
		}
	}
}

func TestASurplusOutlastsARestart(t *testing.T) {
	returner, folder, _ := beatenAway(t, 0)
	_, err := folder.Write([]api.Edit{{Op: api.Delete, Key: "a"}, {Op: api.Delete, Key: "b"}}, "")
	noError(t, errors.Join(err, folder.compact(), returner.adoptFrom(folder)))
	before, _ := returner.Surplus()
	returner.crash()
	after, isAwaited := returner.Surplus()
	if !isAwaited || after.Epoch != before.Epoch || !slices.Equal(after.Backlogs, before.Backlogs) {
		t.Fatalf("it was %+v, and is %+v", before, after)
	}
	returner.ForgetSurplus(after)
	returner.crash()
	if left, _ := returner.Surplus(); left != nil {
		t.Errorf("%+v is back, though it was dealt with", left)
	}
}

// Two depots replace the value. Then, in a crowd, each stops naming it because the other does. The fold sees only their later writes.
func TestASearchAheadFindsAValueThatOnlyOverwrittenEntriesName(t *testing.T) {
	depots := depotsApart(t, 2, 8)
	var now atomic.Int64
	for _, d := range depots {
		d.cfg.Wall = func() time.Time { return time.UnixMilli(now.Add(1)) }
		d.crash()
	}
	stayer, folder, namers, crowd := depots[0], depots[1], depots[2:4], depots[4:]
	var log strings.Builder
	var listed []store.Superseded
	stayer.cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
	stayer.cfg.Superseded = func(values []store.Superseded) error { listed = append(listed, values...); return nil }
	stayer.crash()
	race := func(writers, hearers []*depot) {
		for _, d := range writers {
			_, err := d.Write([]api.Edit{{Op: api.Patch, Key: "k", Doc: fmt.Appendf(nil, `{"s":%d}`, now.Add(1))}}, "")
			noError(t, err)
		}
		for _, d := range writers {
			for _, hearer := range hearers {
				d.sendRuns(hearer)
			}
		}
		noError(t, stayer.Checkpoint(t.Context()))
	}
	race([]*depot{folder}, depots)
	for _, writers := range [][]*depot{{stayer}, namers, crowd, namers} {
		race(writers, depots[:4])
	}
	parent, m := folder.Epoch()
	var kept keptLapses
	id, err := folder.FoldKeeping(t.Context(), parent, epoch.Plan{Cut: folder.Clock(), Voters: m.Voters, Dropping: []clock.Dot{{Writer: stayer.Writer()}}}, &kept)
	if noError(t, err); len(kept) != 1 {
		t.Fatalf("the fold handed out %q", kept)
	}
	snap, err := folder.Shelf().Open(id)
	noError(t, errors.Join(err, folder.Adopt(snap)))
	folder.Swap(snap)
	noError(t, stayer.adoptFrom(folder, func(id epoch.ID, b *snapshot.Builder) { stayer.LookAhead(t.Context(), id, b) }))
	if len(listed) != 1 || !strings.Contains(log.String(), "same=true ahead=true") {
		t.Errorf("it lists %v, and logs %s", listed, &log)
	}
}

// A cut may have a write and lack the value that it replaced. Only a tombstone in that epoch then names the value.
// If the document had a conflict already, the fold leaves its record as it is, and puts that tombstone in a cell.
func TestASearchPassesOverAValueThatAWriteInTheParentHasReplaced(t *testing.T) {
	for _, looksAhead := range []bool{true, false} {
		depots := depotsApart(t, 2, 3)
		var now atomic.Int64
		var log strings.Builder
		var listed []string
		stayer, folder, other := depots[0], depots[1], depots[2]
		stayer.cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
		stayer.cfg.Superseded = func(values []store.Superseded) error {
			for _, v := range values {
				listed = append(listed, v.Key)
			}
			return nil
		}
		for _, d := range depots {
			d.cfg.Wall = func() time.Time { return time.UnixMilli(now.Add(1)) }
			d.crash()
		}
		set := func(d *depot, key, field string) {
			_, err := d.Write([]api.Edit{{Op: api.Patch, Key: key, Doc: fmt.Appendf(nil, `{%q:%d}`, field, now.Add(1))}}, "")
			noError(t, err)
		}
		compact := func() {
			other.sendRuns(folder)
			noError(t, errors.Join(folder.compact(), stayer.adoptFrom(folder)))
			stayer.word(folder, 0)
		}
		set(folder, "raced", "s")
		set(folder, "replaced", "s")
		folder.sendRuns(other)
		set(folder, "replaced", "disputed")
		set(other, "replaced", "disputed")
		set(stayer, "early", "s") // so that its backlog begins in the parent
		stayer.sendRuns(folder, other)
		compact()
		set(stayer, "replaced", "s")
		stayer.sendRuns(other)
		set(other, "replaced", "s")
		compact()

		set(stayer, "raced", "s")
		set(folder, "raced", "s")
		stayer.sendRuns(folder)
		parent, m := folder.Epoch()
		var kept keptLapses
		id, err := folder.FoldKeeping(t.Context(), parent, epoch.Plan{Cut: folder.Clock(), Voters: m.Voters, Dropping: []clock.Dot{{Writer: stayer.Writer()}}}, &kept)
		if noError(t, err); len(kept) != 1 {
			t.Fatalf("the fold handed out %q", kept)
		}
		snap, err := folder.Shelf().Open(id)
		noError(t, errors.Join(err, folder.Adopt(snap)))
		folder.Swap(snap)
		noError(t, stayer.adoptFrom(folder, func(id epoch.ID, b *snapshot.Builder) {
			if looksAhead {
				stayer.LookAhead(t.Context(), id, b)
			}
		}))
		if !slices.Equal(listed, []string{"raced"}) || !strings.Contains(log.String(), fmt.Sprint("same=true ahead=", looksAhead)) {
			t.Errorf("it lists %q, and logs %s", listed, &log)
		}
	}
}
