package store_test

import (
	"encoding/json"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// These tests change the world while a write is being drafted aside.

// writeAcross makes one edit slowly, and calls meanwhile when it has first been drafted.
func (d *depot) writeAcross(edit api.Edit, meanwhile func()) error {
	store.DraftAsideFrom(d.t, 0)
	_, err := d.WriteWhile([]api.Edit{edit}, sync.OnceFunc(meanwhile))
	return err
}

func (d *depot) wantDeadline(key string, want time.Time) {
	d.t.Helper()
	v, err := d.View()
	noError(d.t, err)
	defer v.Close()
	doc, err := v.Get(key)
	noError(d.t, err)
	if doc.Expires == nil || !doc.Expires.Equal(want) {
		d.t.Errorf("%s shows %q until %v, and not until %v", key, doc.Doc, doc.Expires, want)
	}
}

// The node goes over its unsure deadlines once, when it learns the time. A draft is not among them.
func TestASlowWriteGoesByAClockThatIsCorrectedMeanwhile(t *testing.T) {
	now := time.UnixMilli(1e9)
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.Wall = func() time.Time { return now } })
	noError(t, d.writeAcross(api.Edit{Op: api.Patch, Key: "a", Doc: []byte(`{"n":1}`), TTL: "1h"}, func() { now = now.Add(2 * time.Hour) }))
	d.wantDeadline("a", now.Add(time.Hour))
}

func TestASlowWriteSetsNoUnsureDeadlineOnceTheNodeIsSure(t *testing.T) {
	unsure := true
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.UnsureOfTime = func() bool { return unsure } })
	noError(t, d.writeAcross(api.Edit{Op: api.Patch, Key: "a", Doc: []byte(`{"n":1}`), TTL: "1h"}, func() { unsure = false }))
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	entries, err := v.Entries("a")
	noError(t, err)
	for _, e := range entries {
		if e.IsUnsure() {
			t.Error("it has set a deadline that nobody will go over")
		}
	}
}

func TestASlowWriteShowsThoughAnEpochHasExpiredItsDocumentMeanwhile(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: "a", Doc: []byte(`{"kept":1}`), TTL: "5s"}}, "")
		noError(t, err)
		const doc = `{"kept":1,"more":2}`
		noError(t, d.writeAcross(api.Edit{Op: api.Put, Key: "a", Doc: []byte(doc)}, func() {
			time.Sleep(5 * time.Minute)
			noError(t, d.compactBy(epoch.Plan{Time: time.Now().UnixMilli()}))
		}))
		if got := d.shows("a"); got != doc {
			t.Errorf("after a put with no ttl, the document is %q", got)
		}
	})
}

func TestASlowWriteDoesNotBuildOnWhatDamageHasTakenMeanwhile(t *testing.T) {
	d := newDepot(t, 1)
	noError(t, d.hear(1))
	noError(t, d.Checkpoint(t.Context()))
	const doc = `{"more":2,"n":1}`
	noError(t, d.writeAcross(api.Edit{Op: api.Put, Key: "peer/1", Doc: []byte(doc)}, func() {
		d.rot(".table", 20)
		if d.Repairs.Verify(t.Context()) == nil {
			t.Fatal("no damage was found")
		}
		noError(t, d.Repairs.DropDamage())
		noError(t, d.Resume()) // no depot in touch has the peer's change
	}))
	if got := d.shows("peer/1"); got != doc {
		t.Errorf("after a put, the document is %q", got)
	}
}

func TestASlowClaimThatARivalBeatsMeanwhileIsToldThatItsConditionFails(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	slow, rival := s.depots[0], s.depots[1]
	claim := api.Edit{Op: api.Put, Key: "c", Doc: []byte(`{}`), IfAbsent: true}
	_, err := rival.Write([]api.Edit{claim}, "")
	noError(t, err)
	s.record(rival, nil)
	s.now = s.now.Add(time.Second)
	if err := slow.writeAcross(claim, func() { s.hear(slow, rival) }); api.CodeOf(err) != api.CodePreconditionFailed {
		t.Errorf("it got %v", err)
	}
}

// A rebuttal must be made before the deadline that it defends, and before the next epoch.
func TestARebuttalDoesNotWaitForASlowWrite(t *testing.T) {
	inBubble(t, func(t *testing.T) { // which fails if all are blocked
		d := newDepot(t, 1)
		finish := d.startSlowWrite("wide")
		noError(t, d.Rebut(time.Now))
		noError(t, finish())
	})
}

// The HTTP server gives a request five seconds, and the node then closes its store.
func TestClosingTheStoreEndsASlowWriteFirst(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		finish := d.startSlowWrite("wide")
		waited, closed := make(chan error, 1), make(chan error, 1)
		go func() { waited <- d.increment("wide") }()
		synctest.Wait()
		go func() { closed <- d.Close() }()
		synctest.Wait()
		if len(closed) > 0 {
			t.Fatal("the store has closed its files beneath a write")
		}
		for _, err := range []error{finish(), <-waited} {
			if api.CodeOf(err) != api.CodeUnavailable {
				t.Errorf("a write got %v", err)
			}
		}
		noError(t, <-closed)
		d.open()
		d.wantCount("wide", 0)
	})
}

// Three depots play one history twice. First every batch is drafted aside, and skips numbers, while its depot writes to another
// key, hears peers and changes its epoch. Then each is made plainly, at the moment at which it was last drafted.
func TestWhatHappensDuringASlowWriteMightAsWellHappenBeforeOrAfterIt(t *testing.T) {
	for seed := range *combinedHistories / 3 { // each is longer
		var fates []slowFate
		store.DraftAsideFrom(t, 0)
		told := playSlowBatches(t, seed, func(d *paired, edits []api.Edit, overtake, meanwhile func()) bool {
			drafts := 0
			_, err := d.WriteWhile(edits, func() {
				switch drafts++; drafts {
				case 1:
					overtake() // so that the next draft leaves numbers free
				case 2:
					meanwhile()
				}
			})
			if drafts < 2 { // it was refused, or took too little work to leave the queue
				meanwhile()
			}
			fates = append(fates, slowFate{overtaken: drafts > 0, first: drafts < 2 || drafts == 2 && err == nil})
			return err == nil
		})
		store.DraftAsideFrom(t, 1<<30)
		want := playSlowBatches(t, seed, func(d *paired, edits []api.Edit, overtake, meanwhile func()) bool {
			fate := fates[0]
			if fates = fates[1:]; fate.overtaken {
				overtake()
			}
			if fate.first {
				defer meanwhile()
			} else {
				meanwhile()
			}
			_, err := d.Write(edits, "")
			return err == nil
		})
		wantSameHistory(t, seed, told, want)
	}
}

// slowFate is what became of a slow write. First says that it takes its place before what happened meanwhile.
type slowFate struct{ overtaken, first bool }

func playSlowBatches(t *testing.T, seed uint64, write func(d *paired, edits []api.Edit, overtake, meanwhile func()) bool) (told []string) {
	s, rng := newSiftSwarm(t, seed, new(siftCases)), rand.New(rand.NewPCG(seed, 2))
	// act has any depot do something. A slow writer's own changes stay with it, and its keys are reserved.
	act := func(slow *paired) {
		s.now = s.now.Add(time.Second)
		d, other := s.depots[rng.IntN(3)], s.depots[rng.IntN(3)]
		switch n, edits := rng.IntN(20), drawBatch(rng, &s.values); {
		case n < 6 && d != slow:
			_, _ = d.Write(edits, "") // what shows tells whether it was made
			s.record(d, nil)
		case n < 14 && inStep(d, other):
			for _, last := range other.Clock().Dots() {
				noError(t, d.Apply(between(s.made[last.Writer], d.Seq(last.Writer), last.Seq)))
			}
		case n < 18:
			s.rejoin(d)
		case d != slow:
			s.compare(d)
			s.compact(d)
		}
	}
	for range 20 {
		d, edits := s.depots[rng.IntN(3)], drawBatch(rng, &s.values)
		overtake := func() {
			_, _ = d.Write([]api.Edit{{Op: api.Increment, Key: "c", Doc: []byte(`{"n":1}`)}}, "") // it only takes a number
		}
		s.now = s.now.Add(time.Second)
		made := write(d, edits, overtake, func() {
			for range 4 {
				act(d)
			}
			overtake()
		})
		s.record(d, nil)
		act(nil)
		for _, each := range s.depots {
			s.compare(each)
			text, err := json.Marshal([]any{d.cfg.Name, edits, made, each.cfg.Name, each.outcome()})
			noError(t, err)
			told = append(told, string(text))
		}
	}
	return told
}
