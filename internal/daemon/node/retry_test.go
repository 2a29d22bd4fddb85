package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// In whichever order a key's put and retries are taken, the put shows, and the counter counts once.
func TestRetriesOfLapsedValuesThatRaceWritesAndEachOther(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	a.awaitSureOf(0)
	var want []string
	for i := range 40 {
		a.edit(api.Edit{Op: api.Increment, Key: fmt.Sprint("count/", i), Doc: []byte(`{"n":7}`), TTL: "1h"})
		a.book(fmt.Sprint("put/", i), "1h")
		want = append(want, fmt.Sprint("count/", i, ` {"n":7}`), fmt.Sprint("put/", i, ` {"ship":"Bea"}`))
	}
	stayOff(2*time.Hour, s)
	slices.Sort(want)
	b.awaitLapsed("a", "", want...)
	var all sync.WaitGroup
	for _, e := range a.awaitLapsed("a", "", want...) {
		at := []*depot{a, a, b}
		if strings.HasPrefix(e.Key, "put/") {
			at = at[:1]
			all.Go(func() { a.write(api.Put, e.Key, `{"ship":"Cleo"}`) })
		}
		for _, d := range at {
			all.Go(func() { _, _ = d.RetryInBulk(t.Context(), e.ID, "") })
		}
	}
	all.Wait()
	for range 2 {
		converge(s...)
		for i := range 40 {
			b.has(fmt.Sprint("count/", i), `{"n":7}`)
			if b.has(fmt.Sprint("put/", i), `{"ship":"Cleo"}`).Expires != nil {
				t.Error("a document that was put for good has a deadline")
			}
		}
		compact(s...)
	}
}

func TestALapsedDocumentComesBackAsItShowedWhicheverDepotIsTakenFirst(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	a.awaitSureOf(0)
	keys := []string{"a-first", "b-first"}
	for _, key := range keys {
		a.book(key, "1h")
	}
	converge(s...)
	b.stop()
	for _, key := range keys {
		a.write(api.Patch, key, `{"berth":2}`)
	}
	a.stop()
	b.start()
	for _, key := range keys {
		b.write(api.Patch, key, `{"berth":9,"paid":true}`)
	}
	converge(a.start(), b)
	stayOff(2*time.Hour, s)
	for i, key := range keys {
		entries := []api.QuarantineEntry{
			a.awaitLapsed("a", key, key+` {"berth":2,"ship":"Bea"}`)[0], a.awaitLapsed("b", key, key+` {"berth":9,"paid":true}`)[0],
		}
		for _, e := range []api.QuarantineEntry{entries[i], entries[1-i]} {
			_, err := a.RetryInBulk(t.Context(), e.ID, "")
			must(t, err)
		}
		a.has(key, `{"berth":9,"paid":true,"ship":"Bea"}`)
	}
}

func TestACounterThatWasNeverSetIsNotRetriedWhileItsDocumentMayComeBack(t *testing.T) {
	d := newSwarm(t, 1)[0]
	d.edit(api.Edit{Op: api.Increment, Key: "visits", Doc: []byte(`{"n":1}`), TTL: "1ms"})
	if _, err := d.Retry(t.Context(), d.awaitLapsed("a", "", `visits {"n":1}`)[0].ID, ""); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("the retry gives %v", err)
	}
}

func TestACounterThatWasSetIsNotRetriedWhileItsDocumentMayComeBack(t *testing.T) {
	d := newSwarm(t, 1)[0]
	d.edit(api.Edit{Op: api.Put, Key: "stock", Doc: []byte(`{"n":100}`), TTL: "1ms"}, api.Edit{Op: api.Increment, Key: "stock", Doc: []byte(`{"n":-30}`)})
	if _, err := d.Retry(t.Context(), d.awaitLapsed("a", "", `stock {"n":70}`)[0].ID, ""); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("the retry gives %v", err)
	}
}

func TestADocumentThatWasDeletedInTimeLeavesTheListOfLapsedValues(t *testing.T) {
	s := newSwarm(t, 3)
	a, away := s[0], s[2]
	a.awaitSureOf(0)
	a.book("cancelled", "1h")
	a.write(api.Increment, "cancelled", `{"n":1}`)
	a.book("kept", "1h")
	converge(s...)
	stopAll(s[:2])
	away.write(api.Delete, "cancelled", "")
	away.stop()
	for _, d := range s[:2] {
		d.startAhead(2 * time.Hour)
	}
	a.awaitSureOf(2 * time.Hour)
	vouch(s[:2]...)
	nodetest.Eventually(t, "an epoch takes both", func() bool {
		compact(s[:2]...)
		return a.awaitLapsed("a", "", `cancelled {"n":1,"ship":"Bea"}`, `kept {"ship":"Bea"}`)[0].Final
	})
	away.startAhead(2 * time.Hour)
	converge(s...)
	for range 3 {
		for _, d := range s {
			d.awaitLapsed("a", "", `kept {"ship":"Bea"}`)
		}
		compact(s...)
	}
}

func TestADeleteInTimeRetractsOnlyItsOwnDocumentThoughTheEpitaphHasGone(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, away := s[0], s[1], s[2]
	takes := func(depots []*depot, want ...string) {
		nodetest.Eventually(t, "an epoch takes them", func() bool {
			compact(depots...)
			return !slices.ContainsFunc(a.awaitLapsed("a", "", want...), func(e api.QuarantineEntry) bool { return !e.Final })
		})
	}
	a.awaitSureOf(0)
	a.edit(api.Edit{Op: api.Put, Key: "berth", Doc: []byte(`{"ship":"Ada"}`), TTL: "1ms"})
	takes(s, `berth {"ship":"Ada"}`)
	a.book("berth", "1h")
	converge(s...)
	b.write(api.Patch, "berth", `{"paid":true}`)
	b.awaitSureOf(0)
	b.edit(api.Edit{Op: api.Patch, Key: "berth", Doc: []byte(`{}`), TTL: "1h"})
	converge(s...)
	stopAll(s[:2])
	away.write(api.Delete, "berth", "")
	away.stop()
	for _, d := range s[:2] {
		d.startAhead(2 * time.Hour)
	}
	a.awaitSureOf(2 * time.Hour)
	vouch(s[:2]...)
	takes(s[:2], `berth {"ship":"Ada"}`, `berth {"ship":"Bea"}`)
	a.awaitLapsed("b", "", `berth {"paid":true}`)
	a.edit(api.Edit{Op: api.Put, Key: "berth", Doc: []byte(`{"ship":"Cato"}`), TTL: "1ms"})
	takes(s[:2], `berth {"ship":"Ada"}`, `berth {"ship":"Bea"}`, `berth {"ship":"Cato"}`)
	away.startAhead(2 * time.Hour)
	converge(s...)
	for range 3 {
		for _, d := range s {
			d.awaitLapsed("a", "", `berth {"ship":"Ada"}`, `berth {"ship":"Cato"}`)
			d.awaitLapsed("b", "")
		}
		compact(s...)
	}
}

func TestALateDeleteLeavesListedTheIncrementsThatItNeverSaw(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, away := s[0], s[1], s[2]
	a.awaitSureOf(0)
	a.book("tally", "1h")
	a.write(api.Patch, "tally", `{"n":10}`)
	converge(s...)
	away.stop()
	b.write(api.Increment, "tally", `{"n":5}`)
	converge(a, b)
	stopAll(s[:2])
	away.alone(func() { away.write(api.Delete, "tally", "") })
	a.startAhead(2 * time.Hour)
	b.startAhead(2 * time.Hour)
	a.awaitSureOf(2 * time.Hour)
	vouch(a, b)
	const tally = `tally {"n":15,"ship":"Bea"}`
	nodetest.Eventually(t, "an epoch takes it", func() bool {
		compact(a, b)
		return a.awaitLapsed("a", "", tally)[0].Final
	})
	away.startAhead(2 * time.Hour)
	converge(s...)
	for range 3 {
		a.awaitLapsed("a", "", tally)
		compact(s...)
	}
}

// listedConflict returns a depot, and the id of a value of its own that is on its list and still in its document.
func listedConflict(t *testing.T) (*depot, string) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	a.write(api.Put, "crane", `{}`)
	converge(s...)
	b.stop()
	receipt, err := a.Write(t.Context(), []api.Edit{{Op: api.Patch, Key: "crane", Doc: []byte(`{"v":"lost"}`)}}, "")
	must(t, err)
	change, err := front.ParseChange(receipt.Change)
	must(t, err)
	nodetest.Supersede(t, a.Node, segment.Value{Key: "crane", Field: "/v", Value: `"lost"`, Change: change[0]})
	a.stop()
	b.start().write(api.Patch, "crane", `{"v":"won"}`)
	converge(a.start(), b)
	page, err := a.Quarantine(t.Context(), api.Query{Reason: api.ReasonSuperseded, Limit: 1})
	must(t, err)
	return a, page.Entries[0].ID
}

func TestARetryOfAConflictThatIsListedAlreadyTakesItOffTheList(t *testing.T) {
	a, id := listedConflict(t)
	_, err := a.Retry(t.Context(), id, "")
	must(t, err)
	if left, err := a.Lists().Of("crane"); len(left) > 0 || err != nil {
		t.Errorf("it still lists %+v: %v", left, err)
	}
}

// beforeWrites calls a function as each write of a request is handed to the store, which is when that asks for its guard.
type beforeWrites struct {
	context.Context //nolint:containedctx // it is one
	do              func()
}

func (c beforeWrites) Value(key any) any {
	value := c.Context.Value(key)
	if _, isGuard := value.(store.Guard); isGuard {
		c.do()
	}
	return value
}

func TestARetryOfAConflictThatIsWithdrawnMeanwhileWritesIt(t *testing.T) {
	for idempotencyKey, writesBefore := range map[string]int{"": 0, "once": 1} { // a key is first looked for
		t.Run(idempotencyKey, func(t *testing.T) {
			a, id := listedConflict(t)
			compact(a) // only a value that an epoch has is withdrawn
			ctx := beforeWrites{store.Guarded(t.Context(), func() error { return nil }), func() {
				if writesBefore--; writesBefore == -1 {
					beaten, err := a.Store().ListBeaten(t.Context(), "", 1)
					must(t, err)
					_, err = a.Store().Withdraw(t.Context(), beaten, 1)
					must(t, err)
				}
			}}
			_, err := a.Retry(ctx, id, idempotencyKey)
			must(t, err)
			doc, _, err := a.Get(t.Context(), "crane")
			must(t, err)
			if left, err := a.Lists().Of("crane"); string(doc.Doc) != `{"v":"lost"}` || len(left) > 0 || err != nil {
				t.Errorf("it shows %s, and lists %+v: %v", doc.Doc, left, err)
			}
		})
	}
}
