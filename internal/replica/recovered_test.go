package replica

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// convoy is a swarm in which one depot is about to lose writes that only two ships have heard.
type convoy struct {
	all            []*depot
	home, hurt     *depot
	ship, tug      *depot
	doomedMarkings []string
}

func newConvoy(t *testing.T, prepare func(home *depot)) *convoy {
	s := newSwarm(t, "a", "b", "c", "d", "hurt", "ship", "tug")
	c := &convoy{all: s, home: s[0], hurt: s[4], ship: s[5], tug: s[6]}
	prepare(c.home)
	c.home.compactNow()
	awaitCurrent(s...)
	c.home.world.Partition([]*simnet.Node{c.hurt.node, c.ship.node, c.tug.node}, []*simnet.Node{s[0].node, s[1].node, s[2].node, s[3].node})
	c.home.world.Run(30 * time.Second)
	return c
}

// doomed makes a write that the damage will take.
func (c *convoy) doomed(edits ...api.Edit) {
	marking := fmt.Sprintf("QZXJ%dKVWY", len(c.doomedMarkings))
	c.doomedMarkings = append(c.doomedMarkings, marking)
	_, err := c.hurt.Front().Write(c.hurt.t.Context(), append(edits, api.Edit{Op: api.Put, Key: "bulk/" + marking, Doc: []byte(bulky(marking))}), "")
	must(c.hurt.t, err)
}

func add(n int) api.Edit {
	return api.Edit{Op: api.Increment, Key: "count", Doc: fmt.Appendf(nil, `{"n":%d}`, n)}
}

// leaves takes a ship away once it has heard all so far.
func (c *convoy) leaves(d *depot) {
	w := c.hurt.cfg.Store.Writer
	d.await("it has heard", func() bool { return d.store.Seq(w) == c.hurt.store.Seq(w) })
	d.world.Run(2 * time.Second) // and has synced
	d.node.Kill()
}

// giveUp does the damage, and waits for the epoch that decides.
func (c *convoy) giveUp() {
	for _, marking := range c.doomedMarkings {
		c.hurt.crashAndSpoil(marking)
	}
	was := c.home.epoch
	c.home.world.Heal()
	c.hurt.start()
	c.home.await("an epoch follows", func() bool { return c.home.epoch != was })
}

func (c *convoy) returns(d *depot) {
	d.start()
	d.world.Run(time.Minute)
}

// settleAll retries or discards whatever is listed.
func (c *convoy) settleAll(retry func(api.QuarantineEntry) bool) {
	t, front := c.home.t, c.home.Front()
	for _, e := range c.home.quarantine() {
		var err error
		if retry(e) {
			_, err = front.Retry(t.Context(), e.ID, "")
		} else {
			_, err = front.Discard(t.Context(), e.ID, "")
		}
		must(t, err)
	}
}

func (c *convoy) retryAll() { c.settleAll(func(api.QuarantineEntry) bool { return true }) }

// wantCount holds every depot to a count, before and after an epoch.
func (c *convoy) wantCount(n int) {
	c.home.t.Helper()
	for range 2 {
		awaitCurrent(c.all...)
		for _, d := range c.all {
			if got, _ := d.get("count"); got != fmt.Sprintf(`{"n":%d}`, n) {
				d.t.Fatalf("%s shows %s, and not %d", d.node.Name, got, n)
			}
		}
		c.home.compactNow()
	}
}

func (c *convoy) wantListed(n int) {
	c.home.t.Helper()
	sum := 0
	for _, e := range c.home.quarantine() {
		var doc struct{ N int }
		must(c.home.t, json.Unmarshal(e.Doc, &doc))
		sum += doc.N
	}
	if sum != n {
		c.home.t.Errorf("the listed increments add up to %d, and not %d", sum, n)
	}
}

func newCountingConvoy(t *testing.T) *convoy {
	c := newConvoy(t, func(home *depot) { home.sendEdit(api.Increment, "count", `{"n":100}`) })
	c.hurt.sendEdit(api.Increment, "count", `{"n":1}`)
	return c
}

func TestLostIncrementsThatTwoDepotsListCountOnce(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"both are listed", "one is retried first", "the repeat is discarded"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			c := newCountingConvoy(t)
			c.doomed(add(2))
			c.leaves(c.ship)
			c.doomed(add(4))
			c.hurt.sendEdit(api.Put, "sound", `{}`)
			c.leaves(c.tug)
			c.giveUp()
			c.returns(c.tug)
			if order != "both are listed" {
				c.retryAll()
				c.home.compactNow()
			}
			c.returns(c.ship)
			c.wantListed(map[bool]int{true: 6}[order == "both are listed"])
			c.settleAll(func(api.QuarantineEntry) bool { return order != "the repeat is discarded" })
			c.wantCount(107)
		})
	}
}

// Each ship lists the same write, and has it retried, before it hears of the other.
func TestLostIncrementsThatAreRetriedFromTwoListsAtOnceCountOnce(t *testing.T) {
	t.Parallel()
	c := newCountingConvoy(t)
	c.doomed(add(2))
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	c.leaves(c.ship)
	c.leaves(c.tug)
	c.giveUp()
	for _, d := range []*depot{c.ship, c.tug} {
		d.start()
		d.await("it has the epoch", func() bool { return d.epoch == c.home.epoch })
		d.world.Isolate(d.node)
		must(t, d.store.Repairs.ListGivenUp())
		for _, e := range d.quarantine() {
			_, err := d.Front().Retry(t.Context(), e.ID, "")
			must(t, err)
		}
		if got, _ := d.get("count"); got != `{"n":103}` {
			t.Fatalf("%s shows %s after its retry", d.node.Name, got)
		}
	}
	c.home.world.Heal()
	c.wantCount(103)
}

func TestALostIncrementIsListedAloneThoughItsTotalWasClosed(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 4} {
		c := newCountingConvoy(t)
		c.doomed(add(2))
		c.leaves(c.ship)
		c.leaves(c.tug)
		if later > 0 {
			c.hurt.sendEdit(api.Increment, "count", `{"n":4}`)
		}
		must(t, c.hurt.store.CloseTotals())
		c.hurt.sendEdit(api.Put, "sound", `{}`)
		c.giveUp()
		c.home.compactNow()
		c.returns(c.ship)
		c.returns(c.tug)
		c.retryAll()
		c.wantCount(103 + later)
	}
}

func TestARecoveredIncrementCountsOnceIfALaterTotalBringsItToo(t *testing.T) {
	t.Parallel()
	c := newCountingConvoy(t)
	c.doomed(add(2))
	c.leaves(c.ship)
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	c.doomed(add(4)) // no sound write follows, so it is never given up
	c.leaves(c.tug)
	c.giveUp()
	c.returns(c.ship)
	c.retryAll()
	c.home.compactNow()
	c.returns(c.tug)
	c.retryAll()
	c.wantCount(107)
}

func TestASetThatSawALostIncrementTakesNoOtherInItsPlace(t *testing.T) {
	t.Parallel()
	c := newConvoy(t, func(home *depot) { home.sendEdit(api.Increment, "count", `{"n":100}`) })
	c.doomed(add(2))
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	c.leaves(c.tug)
	c.ship.sendEdit(api.Patch, "count", `{"n":0}`)
	c.ship.node.Kill()
	c.home.sendEdit(api.Increment, "count", `{"n":8}`)
	c.giveUp()
	c.home.compactNow()
	c.returns(c.ship)
	c.returns(c.tug)
	c.settleAll(func(api.QuarantineEntry) bool { return false })
	c.wantCount(8)
}

func (d *depot) documents() map[string]string {
	page, err := d.Front().Scan(d.t.Context(), api.Query{Prefix: "doc/", Limit: 1000})
	must(d.t, err)
	docs := map[string]string{}
	for _, doc := range page.Docs {
		docs[doc.Key] = string(doc.Doc)
	}
	return docs
}

// Whatever was lost, to retry what is listed must give the documents that its depot had shown.
func TestRetryingWhatIsRecoveredGivesWhatWasLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		checkRecoveryOfRandomEdits(t, rand.New(rand.NewPCG(seed, 2)), seed%2 == 0)
	}
}

func checkRecoveryOfRandomEdits(t *testing.T, random *rand.Rand, withConditions bool) {
	const keys = 450 // so that a mark stands for several changes
	edits := []api.Edit{
		{Op: api.Delete},
		{Op: api.Delete, IfMatch: "*"},
		{Op: api.Put, Doc: []byte(`{"a":1,"o":{"x":1,"y":{"z":1}},"n":5}`)},
		{Op: api.Put, Doc: []byte(`{"b":2,"o":{"x":2}}`)},
		{Op: api.Put, Doc: []byte(`{"c":3,"o":{}}`), IfMatch: "*"},
		{Op: api.Put, Doc: []byte(`{}`)},
		{Op: api.Patch, Doc: []byte(`{"a":null,"b":3}`)},
		{Op: api.Patch, Doc: []byte(`{"o":null}`)},
		{Op: api.Patch, Doc: []byte(`{"o":7}`)},
		{Op: api.Patch, Doc: []byte(`{"o":{"y":{"z":null,"w":1}}}`)},
		{Op: api.Patch, Doc: []byte(`{"n":null}`)},
		{Op: api.Patch, Doc: []byte(`{"n":20,"a":2}`), IfMatch: "*"},
		{Op: api.Increment, Doc: []byte(`{"n":1}`)},
		{Op: api.Increment, Doc: []byte(`{"n":2}`)},
	}
	stories := map[string]string{}
	round := func(d *depot) (batch []api.Edit) {
		docs := d.documents()
		for i := range keys {
			e := edits[random.IntN(len(edits))]
			if !withConditions {
				e.IfMatch = ""
			}
			if e.Key = fmt.Sprint("doc/", i); docs[e.Key] != "" || e.IfMatch == "" && e.Op != api.Delete {
				batch = append(batch, e)
				stories[e.Key] += fmt.Sprintf("\n\t%s: %s %s %s", d.node.Name, e.Op, e.Doc, e.IfMatch)
			}
		}
		return batch
	}
	c := newConvoy(t, func(home *depot) {
		for range 2 {
			_, err := home.Front().Write(t.Context(), round(home), "")
			must(t, err)
		}
	})
	for range 3 {
		c.doomed(round(c.hurt)...)
	}
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	want := c.hurt.documents()
	c.leaves(c.ship)
	c.leaves(c.tug)
	c.giveUp()
	c.returns(c.ship)
	for _, e := range c.home.quarantine() {
		stories[e.Key] += fmt.Sprintf("\n\tlisted: %s %t", e.Doc, e.Deletes)
	}
	c.retryAll()
	got := c.home.documents()
	for key, story := range stories {
		if got[key] != want[key] {
			t.Errorf("%s is %q, and was %q:%s", key, got[key], want[key], story)
		}
	}
}

func TestARecoveredEntryRemovesWhatItsWriterRemovedAndNoMore(t *testing.T) {
	t.Parallel()
	edit := func(op api.Op, key, doc string) api.Edit {
		return api.Edit{Op: op, Key: "doc/" + key, Doc: []byte(doc)}
	}
	c := newConvoy(t, func(home *depot) {
		home.sendEdit(api.Put, "doc/replaced", `{"old":1}`)
		home.sendEdit(api.Increment, "doc/counter", `{"n":100}`)
	})
	claim := edit(api.Put, "claimed", `{"mine":1}`)
	claim.IfAbsent = true
	c.doomed(claim, api.Edit{Op: api.Delete, Key: "doc/replaced"}, edit(api.Patch, "counter", `{"n":null}`))
	c.doomed(edit(api.Put, "replaced", `{"mine":1}`))
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	c.leaves(c.ship)
	c.leaves(c.tug)
	c.home.sendEdit(api.Put, "doc/claimed", `{"theirs":2}`)
	c.home.sendEdit(api.Patch, "doc/replaced", `{"theirs":2}`)
	c.home.sendEdit(api.Increment, "doc/counter", `{"n":8}`)
	c.giveUp()
	c.returns(c.ship)
	listed := map[string]string{}
	for _, e := range c.home.quarantine() {
		listed[e.Key] = string(e.Doc)
	}
	for key, want := range map[string]string{"doc/claimed": `{"mine":1}`, "doc/replaced": `{"mine":1,"old":null}`, "doc/counter": `{"n":null}`} {
		if listed[key] != want {
			t.Errorf("%s is listed as %q, and not as %s", key, listed[key], want)
		}
	}
}

func TestARecoveredPutTakesItsDocumentsDeadlineAway(t *testing.T) {
	t.Parallel()
	put := api.Edit{Op: api.Put, Key: "cargo", Doc: []byte(`{"tons":1}`)}
	c := newConvoy(t, func(home *depot) {
		forAnHour := put
		forAnHour.TTL = "1h"
		_, err := home.Front().Write(t.Context(), []api.Edit{forAnHour}, "")
		must(t, err)
	})
	c.doomed(put)
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	c.leaves(c.ship)
	c.leaves(c.tug)
	c.giveUp()
	c.returns(c.ship)
	if listed := c.home.quarantine(); !slices.ContainsFunc(listed, func(e api.QuarantineEntry) bool { return e.Key == put.Key && e.TTL == api.Persist }) {
		t.Errorf("no entry of %d says that it took the deadline away", len(listed))
	}
	c.retryAll()
	if doc, _, err := c.home.Front().Get(t.Context(), put.Key); err != nil || doc.Expires != nil {
		t.Errorf("the document expires at %v: %v", doc.Expires, err)
	}
}
