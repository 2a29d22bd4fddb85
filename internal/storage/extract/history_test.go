package extract

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

var histories = flag.Int("histories", 250, "how many to play")

func TestLeafShowsWhatItsUpstreamDoes(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed)
			h.counts = counts
			h.play()
		})
	}
	t.Log(counts)
	for _, event := range []string{"verdict 1", "verdict 2", "verdict 3", "overruled", "part of a put listed", "spent", "sifts", "withdrawals", "dropped", "settled", "cut short", "drafts of two epochs",
		"courses", "spare pieces", "rows with flags 0", "rows with flags 1", "rows with flags 2", "rows with flags 3"} {
		if counts[event] == 0 && counts["comparisons"] > 1000 {
			t.Errorf("no history had any of these: %s", event)
		}
	}
}

// history has three depots write on both sides of a leaf's share, while they and the leaf hear from one another at random.
type history struct {
	*world
	rand  *rand.Rand
	leaf  *node
	keys  []string
	step  int
	added int // by the leaf, to in/sum
	// isLongAway keeps the leaf from every upstream for the middle of the history.
	isLongAway bool
}

// The leaf always writes in/, and reads one of these.
var reads = [][]string{{"in/"}, {"in/", "more/"}, {"in/", "more/1", "zone"}, {"a", "in/"}}

func newHistory(t *testing.T, seed int) *history {
	h := &history{rand: rand.New(rand.NewPCG(uint64(seed), 2)), isLongAway: seed%5 == 1}
	h.world = newWorld(t, 3, []epoch.Format{epoch.Format8, epoch.Format9, epoch.Format10, epoch.Format11, epoch.Format11}[seed/5%5])
	h.isOldProtocol = seed%3 == 0
	if seed%2 == 1 {
		h.sizes = Sizes{NewsBytes: 600, PieceBytes: 150, MemtableBytes: 1}
	}
	h.keys = []string{"in/0", "in/1", "in/2", "in" + secret, secret, "more/0", "more/1", "more" + secret, "a", "zone", "zz" + secret}[:5+seed%7]
	h.leaf = h.newLeaf(reads[0], reads[0])
	h.leaf.cfg.AbridgeEagerly = seed%4 < 2
	h.leaf.crash()
	check(h.leaf.pull(h.depots[0]))
	return h
}

func pick[T any](h *history, from ...T) T { return from[h.rand.IntN(len(from))] }

func (h *history) edits(keys []string) (edits []api.Edit) {
	for _, k := range h.rand.Perm(len(keys))[:1+h.rand.IntN(2)] {
		key, word := keys[k], "f"
		if strings.Contains(key, secret) {
			word = secret
		}
		doc := fmt.Sprintf(`{"%s%d":"%s%d"}`, word, h.rand.IntN(3), strings.Repeat(word, pick(h, 1, 1, 1, 40, 200)), h.step)
		e := pick(h, put(key, doc), patch(key, doc), patch(key, doc), patch(key, doc), patch(key, `{"`+word+`0":null}`),
			api.Edit{Op: api.Delete, Key: key}, api.Edit{Op: api.Increment, Key: key, Doc: []byte(`{"` + word + `":1}`)}, patch(key, `{"`+word+`":7}`))
		if e.Op != api.Delete && h.rand.IntN(8) == 0 {
			e.TTL = pick[api.TTL](h, "10s", "100s")
		}
		edits = append(edits, e)
	}
	return edits
}

func (h *history) writeAtDepot(d *node) {
	if ids := d.get(pick(h, h.keys...)).Quarantined; len(ids) > 0 && h.rand.IntN(4) == 0 {
		if _, err := pick(h, d.Retry, d.Discard)(ctx, ids[0], ""); err == nil {
			h.counts["settled"]++
		}
		return
	}
	edits := h.edits(h.keys)
	if e := &edits[0]; h.rand.IntN(2) == 0 {
		if found := d.get(e.Key); found.Doc != nil {
			e.IfMatch = api.Matching(found.Version)
		} else {
			e.IfAbsent = true
		}
	}
	if err := d.write(edits...); err == nil && edits[0].IfAbsent && h.rand.IntN(3) == 0 {
		_ = d.write(api.Edit{Op: api.Delete, Key: edits[0].Key, IfMatch: "*"}) // a release, unless there is nothing to delete
	}
}

// tidy does one of the things by which a depot takes back what it has written.
func (h *history) tidy(d *node) {
	switch before := d.Seq(d.Writer()); h.rand.IntN(4) {
	case 0:
		d.rejoin()
		check(d.Sift(ctx, 0))
		h.counts["sifts"] += int(min(d.Seq(d.Writer())-before, 1))
	case 1:
		h.counts["spent"] += must(d.SiftSpent(ctx, clock.Dot{Writer: d.Writer(), Seq: before}, func([]store.Spent) error { return nil }))
	case 2:
		beaten := must(d.ListBeaten(ctx, "", 100))
		h.counts["withdrawals"] += beaten.Len()
		must(d.Withdraw(ctx, beaten, 100))
	default:
		check(errors.Join(d.CloseTotals(), d.Checkpoint(ctx), d.Merge(ctx)))
	}
}

func (h *history) docs() (all []string) {
	for _, key := range h.keys[:3] {
		doc := h.leaf.get(key)
		all = append(all, fmt.Sprint(string(doc.Doc), doc.Version))
	}
	return all
}

// sync hands in the leaf's writes and takes an update, unless chance has those cross or the link fail.
func (h *history) sync(d *node, byChance bool) {
	l, parts, crosses := h.leaf, -1, byChance && h.rand.IntN(4) == 0
	if !crosses {
		d.hear(l)
	}
	if byChance && h.rand.IntN(3) == 0 {
		parts = h.rand.IntN(8)
	}
	before := h.docs()
	clear(l.announced)
	err := l.pullSome(d, parts)
	if errors.Is(err, ErrLacking) && (!byChance || h.rand.IntN(4) == 0) {
		h.counts["overruled"]++
		l.source.Overrule()
		err = l.pull(d)
	}
	if errors.Is(err, ErrNeeded) {
		h.counts["part of a put listed"]++
		for _, need := range l.holder.TakeNeeds() {
			l.holder.GiveUp(need.Change)
		}
		last := l.LastWritten()
		if err = l.pull(d); errors.Is(err, ErrLacking) {
			l.source.Overrule()
			err = l.pull(d)
		}
		if err == nil && !crosses && l.LastWritten() != last {
			h.compareAllButListed(d, last)
			d.hear(l)
			err = l.pull(d)
		}
	}
	for i, doc := range h.docs() {
		if doc != before[i] && (err != nil || !l.announced[""] && !l.announced[h.keys[i]]) {
			h.t.Fatalf("step %d: %s went from %s to %s unannounced, in an update that ended with %v", h.step, h.keys[i], before[i], doc, err)
		}
	}
	switch {
	case err == nil && !crosses:
		l.mustMatch(d)
	case errors.Is(err, errCutShort):
		h.counts["cut short"]++
		h.counts["drafts of two epochs"] += len(l.holder.drafts.list) / 2
	case err != nil && (!byChance || !errors.Is(err, ErrLacking) && !errors.Is(err, ErrOlderEpoch)):
		h.t.Fatalf("step %d: %v", h.step, err)
	}
}

// compareAllButListed is for an overruled leaf that has written since a change, which its upstream has yet to hear.
func (h *history) compareAllButListed(d *node, last clock.Dot) {
	isNew := func(e crdt.Entry) bool { return e.Writer == last.Writer && e.Seq > last.Seq }
	for _, key := range h.keys {
		var listed bool
		h.leaf.look(func(v *view.View) {
			listed = h.leaf.share.Read.Has(key) && slices.ContainsFunc(must(v.Entries(key)), isNew)
		})
		if !listed && h.leaf.share.Read.Has(key) && h.leaf.shows([]string{key}) != d.shows([]string{key}) {
			h.t.Fatalf("step %d: the overruled leaf and its upstream differ on %s", h.step, key)
		}
	}
}

func (h *history) act(d *node) {
	switch n := h.rand.IntN(100); {
	case n < 3:
		if h.step > 80 {
			if h.format = snapshot.NewestFormat; h.isOldProtocol { // as an upgraded depot would
				h.leaf.hangUp()
				h.isOldProtocol = false
			}
		}
		d.compact(h.depots[:h.step%4]...)
	case n < 13:
		d.hear(pick(h, h.depots...))
	case n < 20: // one writer's changes overtake the others'
		from := pick(h, h.depots...)
		d.rejoin()
		from.rejoin()
		d.take(from, pick(h, from.Clock().Dots()...).Writer)
	case n < 26:
		h.tidy(d)
	case n < 28:
		h.leaf.share = must(share.New(pick(h, h.leaf.share.Read, pick(h, reads...)), reads[0]))
		h.leaf.crash()
	case n < 46 && (!h.isLongAway || h.step < 40 || h.step > 200):
		if h.leaf.upstream != nil && h.rand.IntN(4) > 0 {
			d = h.leaf.upstream
		}
		h.sync(d, true)
	case n < 49:
		check(h.leaf.write(api.Edit{Op: api.Increment, Key: "in/sum", Doc: []byte(`{"n":1}`)}))
		if h.added++; h.added%3 == 0 {
			check(h.leaf.CloseTotals())
		}
	case n < 60:
		if err := h.leaf.write(h.edits(h.keys[:3])...); err != nil && api.CodeOf(err) != api.CodeNotACounter {
			h.t.Fatalf("step %d: %v", h.step, err)
		}
	default:
		h.writeAtDepot(d)
	}
}

func (h *history) play() {
	for ; h.step < 250; h.step++ {
		h.now += h.rand.Int64N(4000) - 500
		h.act(pick(h, h.depots...))
		if got := string(h.leaf.get("in/sum").Doc); got != fmt.Sprintf(`{"n":%d}`, h.added) {
			h.t.Fatalf("step %d: the leaf reads %s after %d increments", h.step, got, h.added)
		}
	}
	d := h.depots[0]
	for _, other := range slices.Backward(h.depots) {
		d.hear(other)
	}
	h.sync(d, false)
	d.compact()
	h.sync(d, false)
}

// Few histories have a depot sift a value that it has already given the leaf, with no epoch in between.
func TestLeafDropsWhatASiftWithdraws(t *testing.T) {
	for _, isInCut := range []bool{false, true} {
		w := newWorld(t, 2, snapshot.NewestFormat)
		returner, other, leaf := w.depots[0], w.depots[1], w.newLeaf(in, nil)
		check(errors.Join(returner.write(patch("in/sum", `{"by":"a value that is worth a sift"}`)), other.write(patch("in/sum", `{"by":"other"}`))))
		other.compact()
		returner.rejoin()
		if check(leaf.pull(returner)); len(leaf.get("in/sum").Conflicts) == 0 {
			t.Fatal("the leaf lacks the beaten value")
		}
		unsifted := returner.TakeOwn()
		if check(returner.Sift(ctx, 0)); isInCut { // a copy of its disk has shared the value
			check(other.Apply(unsifted))
			other.compact()
			returner.rejoin()
		}
		if check(leaf.pull(returner)); len(leaf.get("in/sum").Conflicts) > 0 {
			t.Errorf("the leaf still has %v", leaf.get("in/sum").Conflicts)
		}
		leaf.mustMatch(returner)
	}
}
