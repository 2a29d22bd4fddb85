package extract

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Depots restart all the time, so most writers touch the leaf's counters once or never, and epochs are many.
func TestALeafThatKnowsFewWritersAnswersAndWritesAsItsUpstreamDoes(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *histories / 20 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{rand: rand.New(rand.NewPCG(uint64(seed), 3)), keys: []string{"in/0", "in/1", "in/2", secret}}
			h.world = newWorld(t, 3, []epoch.Format{epoch.Format11, epoch.Format11, epoch.Format10}[seed%3])
			h.counts, h.leaf = counts, h.newLeaf(in, in)
			check(h.leaf.pull(h.depots[0]))
			for ; h.step < 300; h.step++ {
				h.now += h.rand.Int64N(2000)
				h.actInAFleet(pick(h, h.depots...))
			}
			h.leaf.look(func(v *view.View) { counts["known"] += len(v.Overlay.Clock()) })
			counts["writers"] += len(h.depots[0].Clock())
		})
	}
	if t.Log(counts); counts["known"] > counts["writers"]*3/4 {
		t.Errorf("the leaves know %d of %d writers", counts["known"], counts["writers"])
	}
}

func (h *history) counterEdit(keys []string) api.Edit {
	key, field := pick(h, keys...), "n"
	if key == secret {
		field = secret
	}
	add := api.Edit{Op: api.Increment, Key: key, Doc: fmt.Appendf(nil, `{"%s":%d}`, field, 1+h.rand.IntN(100))}
	e := pick(h, add, add, add, add, patch(key, `{"`+field+`":1000}`), patch(key, `{"`+field+`":null}`), put(key, `{"`+field+`":5}`), api.Edit{Op: api.Delete, Key: key})
	if e.Op != api.Delete && h.rand.IntN(12) == 0 {
		e.TTL = "30s"
	}
	return e
}

func (h *history) actInAFleet(d *node) {
	switch n := h.rand.IntN(100); {
	case n < 12:
		if h.step > 100 {
			h.format = snapshot.NewestFormat
		}
		d.compact()
	case n < 24:
		d.hear(pick(h, h.depots...))
	case n < 44:
		if h.leaf.upstream == d {
			h.leaf.hangUp()
		}
		d.crash()
		check(d.write(put(secret+"/started", "{}")))
	case n < 46:
		h.leaf.crash()
	case n < 58 && h.step/50%3 != 1:
		d.rejoin()
		h.sync(d, false)
		h.leaf.mustWriteAs(d, h.keys[:3])
	case n < 64:
		_ = h.leaf.write(h.counterEdit(h.keys[:3])) // there may be nothing to delete
	case n < 70:
		if ids := d.get(pick(h, h.keys...)).Quarantined; len(ids) > 0 {
			_, _ = pick(h, d.Retry, d.Retry, d.Discard)(ctx, ids[0], "") // it may not be final
		}
	default:
		_ = d.write(h.counterEdit(h.keys))
	}
}

// mustWriteAs compares what some edits of the leaf's documents would make, by its own outlook and by a depot's.
func (n *node) mustWriteAs(depot *node, keys []string) {
	by := crdt.Author{Dot: clock.Dot{Writer: 77, Seq: 2}, Time: n.w.now}
	held := map[string][]crdt.Entry{}
	n.look(func(v *view.View) {
		for _, key := range keys {
			held[key] = must(v.Entries(key))
		}
	})
	made := func(at *node) (text string) {
		at.look(func(v *view.View) {
			for _, key := range keys {
				for _, edit := range []crdt.Edit{must(crdt.ParseEdit(crdt.Patch, []byte(`{"n":1}`))), must(crdt.ParseEdit(crdt.Delete, nil))} {
					entries, err := crdt.NewChange(false).Edit(key, crdt.Resolve(held[key], v).At(v.Now), edit, by)
					text += fmt.Sprintf("%s: %v, %v\n", key, entries, err)
				}
			}
		})
		return text
	}
	if here, there := made(n), made(depot); here != there {
		n.w.t.Fatalf("the leaf would write\n%s\nand its upstream\n%s", here, there)
	}
}

// busyElsewhere has so many writers, which are the same each time, advance with no rows.
func (n *node) busyElsewhere(writers int) {
	var spans []crdt.Span
	for i := range writers {
		w := clock.WriterID(i+1) * 0xd1342543de82ef95
		spans = append(spans, crdt.Span{Writer: w, From: n.Seq(w), To: n.Seq(w) + 10_000})
	}
	check(n.Apply(spans))
}

func TestALeafPaysNothingForWritersOfOtherKeys(t *testing.T) {
	costs := func(writers int) (costs []int) {
		w := newWorld(t, 1, snapshot.NewestFormat)
		hub, leaf := w.depots[0], w.newLeaf(in, in)
		for _, epochs := range []int{20, 1, 0, 20} {
			for range epochs {
				hub.busyElsewhere(writers)
				hub.compact()
			}
			hub.busyElsewhere(writers)
			before := leaf.received
			leaf.hangUp()
			check(leaf.pull(hub))
			costs = append(costs, leaf.received-before, len(leaf.holder.Position(true)))
		}
		return costs
	}
	few, many := costs(1), costs(1000)
	for i := range few {
		if many[i] > few[i]+8 { // hashes compress differently
			t.Fatalf("its updates and positions have %v bytes among 1,000 writers, and %v beside one", many, few)
		}
	}
}

func TestALeafHearsOfAWriterOfOtherKeysOnlyIfItExpectsThat(t *testing.T) {
	for _, isInTheCut := range []bool{false, true} {
		w := newWorld(t, 1, snapshot.NewestFormat)
		hub, leaf := w.depots[0], w.newLeaf(in, in)
		check(hub.write(put(secret, "{}")))
		change, madeUp := hub.LastWritten(), clock.Dot{Writer: 12345, Seq: 1}
		if isInTheCut {
			hub.compact()
		}
		if check(leaf.pull(hub)); leaf.holder.ExpectsMore() || leaf.Shows(change) || leaf.Shows(madeUp) || !leaf.holder.ExpectsMore() {
			t.Fatal("it knows the writer unasked, or does not ask")
		}
		leaf.hangUp()
		if check(leaf.pull(hub)); !leaf.Shows(change) || leaf.Shows(madeUp) || leaf.holder.ExpectsMore() {
			t.Errorf("it shows the change: %v, and one that nobody has made: %v", leaf.Shows(change), leaf.Shows(madeUp))
		}
		if leaf.crash(); !leaf.Shows(change) {
			t.Error("a restart has forgotten it")
		}
	}
}

func picture(random *rand.Rand, bytes int) string {
	var text strings.Builder
	for text.Len() < bytes {
		fmt.Fprintf(&text, "%016x", random.Uint64())
	}
	return `{"picture":"` + text.String() + `"}`
}

func TestABulkLoadCrossesOnceInShortParts(t *testing.T) {
	const docs, docBytes = 200, 4000 // which compress by half
	w, random := newWorld(t, 1, snapshot.NewestFormat), rand.New(rand.NewPCG(1, 1))
	w.sizes = Sizes{NewsBytes: 20_000, PieceBytes: 20_000}
	hub, leaf := w.depots[0], w.newLeaf(in, in)
	check(leaf.pull(hub))
	load := func(at *node, prefix string) {
		for _, i := range random.Perm(docs) {
			check(at.write(put(fmt.Sprint(prefix, i), picture(random, docBytes))))
		}
	}
	expect := func(what string, loads float64, do func()) {
		t.Helper()
		before := leaf.received
		do()
		if got := leaf.received - before; float64(got) > loads*docs*docBytes/2 {
			t.Errorf("%s cost %d bytes", what, got)
		}
		leaf.mustMatch(hub)
	}
	for _, prefix := range []string{"in/a", "in/b"} {
		expect("a load whose link breaks every few parts", 1.3, func() {
			load(hub, prefix)
			breaks := 0
			for ; errors.Is(leaf.pullSome(hub, 8), errCutShort) && breaks < docs; breaks++ {
				check(hub.write(patch(prefix+"0", fmt.Sprintf(`{"breaks":%d}`, breaks))))
			}
			if breaks < 4 {
				t.Errorf("it came in under %d parts", 8*(breaks+1))
			}
		})
	}
	expect("the leaf's own load", 0.01, func() {
		load(leaf, "in/c")
		hub.hear(leaf)
		check(leaf.pull(hub))
	})
	expect("the epoch with all three", 0.1, func() {
		hub.compact()
		check(leaf.pull(hub))
	})
	if files := slices.DeleteFunc(leaf.disk.Files(), func(name string) bool { return !strings.HasPrefix(name, rowsDir) }); len(files) > 0 {
		t.Errorf("%q are left", files)
	}
}

func TestALeafThatHasOverwrittenASparedValueAsksForIt(t *testing.T) {
	w, random := newWorld(t, 1, snapshot.NewestFormat), rand.New(rand.NewPCG(1, 1))
	hub, leaf := w.depots[0], w.newLeaf(in, in)
	check(leaf.pull(hub))
	check(leaf.write(put("in/0", picture(random, 1000))))
	hub.hear(leaf)
	hub.compact()
	check(leaf.write(patch("in/0", picture(random, 1000))))
	if check(leaf.pull(hub)); w.counts["not held"] != 1 {
		t.Errorf("it had to ask again %d times", w.counts["not held"])
	}
	hub.hear(leaf)
	check(leaf.pull(hub))
	leaf.mustMatch(hub)
}
