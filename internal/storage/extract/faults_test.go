package extract

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

var in = []string{"in/"}

// story leaves a leaf with something in each of its layers, and an epoch behind a depot that has news too.
func story(t testing.TB) (depot, leaf *node) {
	w := newWorld(t, 1, snapshot.NewestFormat)
	w.sizes = Sizes{PieceBytes: 300, MemtableBytes: 1}
	depot, leaf = w.depots[0], w.newLeaf(in, in)
	round := func(n int) {
		for i := range 8 {
			claim := patch(fmt.Sprint("in/", i), fmt.Sprintf(`{"round":%d,"text%d":"%0200d"}`, n, n, i))
			claim.IfAbsent = n == 0
			check(depot.write(claim, patch(secret, `{"`+secret+`":1}`)))
		}
	}
	for n := range 4 {
		if round(n); n == 0 {
			depot.compact()
		}
		check(leaf.pull(depot))
	}
	check(leaf.write(put("in/own", `{"kept":true}`)))
	round(4)
	depot.compact()
	round(5)
	depot.hear(leaf)
	return depot, leaf
}

func TestUpdateShowsWholeOrNotAtAllWhereverTheDiskFails(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		for op, failed := 1, true; failed; op++ {
			depot, leaf := story(t)
			states := []string{leaf.shows(in), depot.shows(in)}
			leaf.disk.FailFrom(op)
			if leaf.pull(depot) == nil {
				check(depot.write(patch("in/0", `{"last":1}`), patch("in/1", `{"last":1}`)))
				states = []string{states[1], depot.shows(in)}
				_ = leaf.pull(depot) // the disk says whether it failed
			}
			if failed = leaf.disk.Failed(); !failed && op < 50 {
				t.Fatalf("two updates took only %d steps", op)
			}
			leaf.disk.Heal()
			reached := slices.Index(states, leaf.shows(in))
			if crashes {
				leaf.crash()
			}
			if reached < 0 || !slices.Contains(states[reached:], leaf.shows(in)) {
				t.Fatalf("after a failure at step %d the leaf reached state %d, and now shows %s", op, reached, leaf.shows(in))
			}
			check(leaf.pull(depot))
			leaf.crash()
			leaf.mustMatch(depot)
		}
	}
}

func TestDamageToAnyFileIsRefilled(t *testing.T) {
	t.Parallel()
	_, sample := story(t)
	for _, name := range sample.disk.Files() {
		for _, lose := range []bool{false, true} {
			depot, leaf := story(t)
			before := leaf.shows(in)
			check(leaf.Checkpoint(ctx))
			if !strings.HasPrefix(name, dir) && !strings.HasPrefix(name, "snap") {
				continue
			} else if lose {
				leaf.disk.Lose(name)
			} else {
				check(leaf.disk.Zero(name, 0, leaf.disk.Written(name)/2))
			}
			leaf.crash()
			if v, err := leaf.View(); err == nil {
				if v.Close(); leaf.Repairs.Verify(ctx) == nil && leaf.shows(in) != before {
					t.Errorf("%s: damage went unnoticed, and changed what shows", name)
				}
			}
			check(leaf.pull(depot))
			leaf.mustMatch(depot)
			if err := leaf.Repairs.Verify(ctx); err != nil || leaf.holder.Damaged() || len(leaf.Health().Alarms) == 0 {
				t.Errorf("%s: after the refill: %v, with alarms %v", name, err, leaf.Health().Alarms)
			}
		}
	}
}

func TestExtractThatFailsItsHashIsNeverShown(t *testing.T) {
	depot, leaf := story(t)
	before := leaf.shows(in)
	var err error
	for isLast := false; !isLast; {
		var part []byte
		if part, isLast, err = leaf.source.Next(ctx); part[0] == partCommit {
			part[1] ^= 1
		}
		err = errors.Join(err, leaf.holder.Apply(ctx, string(part)))
	}
	if !errors.Is(err, snapshot.ErrMismatch) || leaf.shows(in) != before {
		t.Fatalf("got %v, and the leaf shows %s", err, leaf.shows(in))
	}
	if p := must(decodePosition(string(leaf.holder.Position(true)))); p.extracted.IsPartial() || len(p.drafts) > 0 {
		t.Errorf("it asks for a difference again: %+v", p)
	}
	leaf.hangUp()
	check(leaf.pull(depot))
	leaf.mustMatch(depot)
}

func TestFirstFetchEndsThoughEachLinkDiesAndTheSwarmMovesOn(t *testing.T) {
	w := newWorld(t, 1, snapshot.NewestFormat)
	w.sizes.PieceBytes = 8 << 10
	depot, leaf, lucky := w.depots[0], w.newLeaf(in, nil), w.newLeaf(in, nil)
	key := func(i int) string { return fmt.Sprintf("in/%03d", i) }
	for i := range 200 {
		check(depot.write(put(key(i), fmt.Sprintf(`{"text":"%x"}`, noise(i)))))
	}
	tries := 0
	for depot.compact(); leaf.pullSome(depot, 5) != nil; depot.compact() {
		if tries++; tries == maxDrafts {
			t.Fatal("it is getting nowhere")
		}
		check(depot.write(patch(key(tries), `{"n":1}`), api.Edit{Op: api.Delete, Key: key(13 * tries)}))
	}
	leaf.mustMatch(depot)
	if check(lucky.pull(depot)); tries < 5 || leaf.received > lucky.received*11/10 {
		t.Errorf("%d tries took %d bytes, and one takes %d", tries, leaf.received, lucky.received)
	}
}

func noise(seed int) []byte {
	b := make([]byte, 500)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(b) // it cannot fail
	return b
}

func TestOtherPrefixesFetchOnlyWhatIsNew(t *testing.T) {
	w := newWorld(t, 1, snapshot.NewestFormat)
	depot, leaf := w.depots[0], w.newLeaf([]string{"in/", "old/"}, in)
	for i := range 100 {
		check(depot.write(put(fmt.Sprint("in/", i), fmt.Sprintf(`{"text":"%x"}`, noise(i)))))
	}
	check(depot.write(put("old/1", `{"text":"formerly"}`), put("new/1", `{}`)))
	depot.compact()
	check(leaf.pull(depot))

	leaf.share, leaf.received = must(share.New([]string{"in/", "new/"}, []string{"new/"})), 0
	leaf.crash()
	for i, err := range []error{leaf.CheckRead("new/1", false), leaf.CheckRead("new/1", true), leaf.CheckRead("", true), leaf.write(put("new/1", `{}`))} {
		if api.CodeOf(err) != api.CodeJoining {
			t.Errorf("before the refill, case %d: %v", i, err)
		}
	}
	check(errors.Join(leaf.CheckRead("in/", true), leaf.pull(depot), leaf.CheckRead("", true)))
	if leaf.mustMatch(depot); leaf.received > 1000 {
		t.Errorf("it took %d bytes", leaf.received)
	}
	for _, name := range leaf.disk.Files() {
		if strings.Contains(string(must(vfs.ReadAll(leaf.disk, name))), "formerly") {
			t.Errorf("%s still has a value of the old prefix", name)
		}
	}
}

func TestFolderOfTheOtherKindIsRefused(t *testing.T) {
	depot, leaf := story(t)
	if _, err := store.Open(ctx, leaf.cfg); !errors.Is(err, store.ErrExtract) {
		t.Errorf("a depot on a partial leaf's folder: %v", err)
	}
	if _, _, err := Open(ctx, depot.cfg, leaf.share, Sizes{}); !errors.Is(err, store.ErrNoExtract) {
		t.Errorf("a partial leaf on a depot's folder: %v", err)
	}
}
