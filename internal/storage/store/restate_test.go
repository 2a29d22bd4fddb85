package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

const bill = `{"bytes":"JVBERi0","meta":{"pages":2,"tags":{}},"name":"bill.pdf"}`

// shipAndShore returns two depots that have the bill under the key f, in an epoch or not.
func shipAndShore(t *testing.T, folded bool) (ship, shore claimant) {
	depots := newClaimants(t, 2)
	ship, shore = depots[0], depots[1]
	shore.make(plainEdit(api.Put, "f", bill))
	ship.take(shore.TakeOwn())
	if folded {
		noError(t, shore.compact())
		ship.rejoin(shore)
	}
	return ship, shore
}

func (c claimant) rejoin(other claimant) {
	newest := other.Snapshot()
	defer newest.Close()
	c.fetch(newest)
}

func (c claimant) restate() {
	for c.RestateDue() {
		noError(c.t, c.Restate(c.t.Context()))
	}
}

func (c claimant) retryAll() {
	for _, e := range c.quarantine() {
		_, err := c.RetryInBulk(c.t.Context(), e.ID, "")
		noError(c.t, err)
	}
}

func (c claimant) wantQuarantined(want ...string) {
	c.t.Helper()
	if got := c.quarantined(); !slices.Equal(got, want) {
		c.t.Errorf("%s has %q in quarantine; want %q", c.cfg.Name, got, want)
	}
}

var deleteTheBill = api.Edit{Op: api.Delete, Key: "f"}

// waysToHear has the ways in which the ship can learn of the shore's delete.
var waysToHear = map[string]func(ship, shore claimant){
	"as a change": func(ship, shore claimant) {
		ship.take(shore.TakeOwn())
	},
	"in an epoch": func(ship, shore claimant) {
		noError(shore.t, errors.Join(shore.compact(), shore.compact()))
		ship.rejoin(shore)
	},
	"in an epoch that has the put": func(ship, shore claimant) {
		shore.take(ship.TakeOwn())
		noError(shore.t, shore.compact())
		ship.rejoin(shore)
	},
	"in an epoch, just before a restart": func(ship, shore claimant) {
		noError(shore.t, errors.Join(shore.compact(), shore.compact()))
		ship.rejoin(shore)
		shore.take(ship.TakeOwn())
		ship.crash()
	},
	"in an epoch that has the put, just before two restarts": func(ship, shore claimant) {
		shore.take(ship.TakeOwn())
		noError(shore.t, shore.compact())
		ship.rejoin(shore)
		ship.crash()
		ship.crash()
	},
	"after a restart": func(ship, shore claimant) {
		shore.take(ship.TakeOwn())
		ship.crash()
		ship.restate()
		ship.take(shore.TakeOwn())
	},
}

func TestAPutThatRacesADeleteIsRestoredWhole(t *testing.T) {
	puts := map[string]string{
		"nothing":  bill,
		"a field":  strings.Replace(bill, "bill.pdf", "lading.pdf", 1),
		"a member": strings.Replace(bill, `"pages":2`, `"pages":3`, 1),
		"a lack":   strings.Replace(bill, `,"name":"bill.pdf"`, "", 1),
	}
	for way, hear := range waysToHear {
		for change, doc := range puts {
			t.Run(way+"/it changes "+change, func(t *testing.T) {
				for _, folded := range []bool{false, true} {
					ship, shore := shipAndShore(t, folded)
					shore.make(deleteTheBill)
					ship.make(plainEdit(api.Put, "f", doc))
					hear(ship, shore)
					ship.restate()
					shore.take(ship.TakeOwn())
					if got := shore.shows("f"); got != "" {
						t.Fatalf("the deleted document shows as %s", got)
					}
					noError(t, shore.compact())
					if shore.retryAll(); shore.shows("f") != doc {
						t.Errorf("the retry leaves %s; want %s", shore.shows("f"), doc)
					}
				}
			})
		}
	}
}

func TestAPutThatAnEpochHeldFirstIsRestoredWhole(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(deleteTheBill)
	ship.make(plainEdit(api.Put, "f", bill))
	noError(t, ship.compact())
	ship.restate()
	ship.take(shore.TakeOwn())
	ship.restate()
	ship.wantQuarantined("deleted " + bill)
}

func TestAPutIsCompletedOnlyOnceAConditionalDeleteIsFinal(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(ifPresent(api.Delete, "f", ""))
	ship.make(plainEdit(api.Put, "f", bill))
	ship.take(shore.TakeOwn())
	ship.restate()
	ship.wantQuarantined("deleted {}")
	noError(t, ship.compact())
	ship.restate()
	ship.wantQuarantined("deleted " + bill)
}

func TestTheValuesThatCompleteAPutRaceNothing(t *testing.T) {
	depots := newClaimants(t, 3)
	ship, shore, third := depots[0], depots[1], depots[2]
	shore.make(plainEdit(api.Put, "f", bill))
	created := shore.TakeOwn()
	ship.take(created)
	third.take(created)
	shore.make(deleteTheBill)
	third.make(plainEdit(api.Patch, "f", `{"meta":null,"name":"other.pdf"}`))
	ship.make(plainEdit(api.Put, "f", bill))
	ship.take(shore.TakeOwn())
	ship.restate()
	third.take(ship.TakeOwn()) // it has yet to hear of the delete
	if got, want := third.shows("f"), `{"bytes":"JVBERi0","name":"other.pdf"}`; got != want {
		t.Errorf("it shows %s; want %s", got, want)
	}
}

func TestACompletedPutCountsEachIncrementOnce(t *testing.T) {
	for way, hear := range waysToHear {
		t.Run(way, func(t *testing.T) {
			ship, shore := shipAndShore(t, false)
			shore.make(plainEdit(api.Put, "f", `{"set":100}`), plainEdit(api.Increment, "f", `{"set":1,"bare":1}`))
			ship.take(shore.TakeOwn())
			shore.make(deleteTheBill)
			ship.make(plainEdit(api.Increment, "f", `{"set":2,"bare":2,"new":2}`))
			ship.make(plainEdit(api.Put, "f", `{"bare":3,"new":2,"set":103}`))
			ship.make(plainEdit(api.Increment, "f", `{"set":4}`))
			hear(ship, shore)
			ship.restate()
			ship.retryAll()
			if got, want := ship.shows("f"), `{"bare":3,"new":2,"set":107}`; got != want {
				t.Errorf("the retry leaves %s; want %s", got, want)
			}
		})
	}
}

func TestACompletedPutKeepsTheIncrementsThatAnEpochHadSummed(t *testing.T) {
	for way, hear := range waysToHear {
		t.Run(way, func(t *testing.T) {
			ship, shore := shipAndShore(t, false)
			shore.make(plainEdit(api.Put, "f", `{"set":3}`), plainEdit(api.Increment, "f", `{"set":4,"bare":4}`))
			noError(t, errors.Join(shore.CloseTotals(), shore.compact()))
			ship.rejoin(shore)
			shore.make(deleteTheBill)
			ship.make(plainEdit(api.Put, "f", `{"bare":4,"note":"new","set":7}`))
			ship.make(plainEdit(api.Increment, "f", `{"set":2,"bare":2}`))
			hear(ship, shore)
			ship.restate()
			ship.retryAll()
			if got, want := ship.shows("f"), `{"bare":6,"note":"new","set":9}`; got != want {
				t.Errorf("the retry leaves %s; want %s", got, want)
			}
		})
	}
}

func TestAPutIsCompletedOnce(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(deleteTheBill)
	ship.make(plainEdit(api.Put, "f", bill))
	ship.take(shore.TakeOwn())
	noError(t, ship.Sync())
	ship.crash()
	ship.restate()
	ship.wantQuarantined("deleted {}", "deleted "+bill) // an entry has the writes of one start
	for _, e := range ship.quarantine() {
		if string(e.Doc) == bill {
			_, err := ship.Discard(t.Context(), e.ID, "")
			noError(t, err)
		}
	}
	for range 2 {
		noError(t, ship.compact())
		ship.restate()
		ship.wantQuarantined("deleted {}")
	}
}

func TestAPutThatIsRetriedTooSoonIsStillCompleted(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(deleteTheBill)
	ship.make(plainEdit(api.Put, "f", bill))
	shore.take(ship.TakeOwn())
	shore.retryAll()
	ship.take(shore.TakeOwn())
	ship.restate()
	if ship.retryAll(); ship.shows("f") != bill {
		t.Errorf("the retries leave %s", ship.shows("f"))
	}
}

func TestNothingComesBackOfADeleteThatRacedNoPut(t *testing.T) {
	for way, hear := range waysToHear {
		t.Run(way, func(t *testing.T) {
			ship, shore := shipAndShore(t, true)
			ship.make(plainEdit(api.Put, "f", bill))
			shore.take(ship.TakeOwn())
			shore.make(deleteTheBill)
			ship.make(plainEdit(api.Patch, "f", `{"name":"late"}`))
			hear(ship, shore)
			ship.restate()
			ship.wantQuarantined(`deleted {"name":"late"}`)
		})
	}
}

func TestADiscardedPutIsNotCompleted(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(deleteTheBill)
	ship.make(plainEdit(api.Put, "f", bill))
	shore.take(ship.TakeOwn())
	_, err := shore.Discard(t.Context(), shore.quarantine()[0].ID, "")
	noError(t, err)
	ship.take(shore.TakeOwn())
	ship.restate()
	ship.wantQuarantined()
}

func TestManyPutsOfALargeDocumentAddOnlyAFewCopies(t *testing.T) {
	depots := newClaimants(t, 12)
	shore, ships := depots[0], depots[1:]
	large := fmt.Sprintf(`{"bytes":%q}`, strings.Repeat("x", 900<<10))
	shore.make(plainEdit(api.Put, "f", large))
	created := shore.TakeOwn()
	var puts []crdt.Span
	for _, ship := range ships {
		ship.take(created)
		ship.make(plainEdit(api.Put, "f", large))
		puts = append(puts, ship.TakeOwn()...)
	}
	shore.make(deleteTheBill)
	deleted, copies := shore.TakeOwn(), 0
	for _, ship := range ships {
		ship.take(slices.Concat(puts, deleted))
		ship.restate()
		copies += len(ship.TakeOwn())
	}
	if copies != 5 {
		t.Errorf("%d of %d depots have completed their puts; want the latest 5", copies, len(ships))
	}
}

func TestALeafsPutThatLeftNothingAloneIsNotAddedTo(t *testing.T) {
	for _, folded := range []bool{false, true} {
		depots := newClaimants(t, 2, func(c *store.Config) { c.IsLeaf = true })
		ship, shore := depots[0], depots[1]
		ship.make(plainEdit(api.Put, "a", `{}`)) // so that it looks for such puts
		shore.make(plainEdit(api.Put, "f", bill))
		ship.take(shore.TakeOwn())
		ship.make(plainEdit(api.Put, "f", `{"name":"new.pdf"}`))
		shore.make(plainEdit(api.Patch, "f", `{"seen":true}`))
		if ship.take(shore.TakeOwn()); folded {
			noError(t, ship.compact())
		}
		shore.make(deleteTheBill)
		ship.take(shore.TakeOwn())
		ship.restate()
		ship.wantQuarantined(`deleted {"name":"new.pdf"}`)
	}
}

func TestOnlyANodeThatKnowsOfNoPutMayPutOffItsSearch(t *testing.T) {
	ship, _ := shipAndShore(t, true)
	if ship.RestateMayWait() {
		t.Error("it may wait before it has looked for puts")
	}
	if ship.restate(); !ship.RestateMayWait() {
		t.Error("it may not wait, though it has never put")
	}
	if ship.make(plainEdit(api.Put, "f", bill)); ship.RestateMayWait() {
		t.Error("it may wait after a put")
	}
}

func TestTheValuesThatAreSavedForAPutLeaveTheDisk(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		ship, shore := shipAndShore(t, true)
		shore.make(deleteTheBill)
		ship.make(plainEdit(api.Put, "f", bill))
		waysToHear["in an epoch"](ship, shore)
		_, errBefore := vfs.SizeOf(ship.disk, "restatements")
		if restarts {
			ship.crash()
		}
		ship.restate()
		if _, err := vfs.SizeOf(ship.disk, "restatements"); errBefore != nil || !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the file gives %v before the put is completed, and %v after", errBefore, err)
		}
	}
}

// The batch falls to the delete at first. It stands after all if an epoch has it and lacks the delete.
func TestCompletingAPutTakesNothingOfABatchThatMayYetStand(t *testing.T) {
	renamed := strings.Replace(bill, "bill.pdf", "lading.pdf", 1)
	for name, c := range map[string]struct {
		epochHasBatch, epochHasDelete bool
		want                          []string
	}{
		"it stands":          {true, false, []string{"deleted " + renamed}},
		"it falls":           {true, true, []string{"deleted " + bill, `deleted {"name":"lading.pdf"}`, "lost-claim {}"}},
		"it can never stand": {false, true, []string{"deleted " + bill, `deleted {"name":"lading.pdf"}`, "lost-claim {}"}},
	} {
		t.Run(name, func(t *testing.T) {
			depots := newClaimants(t, 3)
			ship, shore, third := depots[0], depots[1], depots[2]
			shore.make(plainEdit(api.Put, "f", bill))
			created := shore.TakeOwn()
			ship.take(created)
			third.take(created)
			shore.make(deleteTheBill)
			ship.make(api.Edit{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true}, plainEdit(api.Patch, "f", `{"name":"lading.pdf"}`))
			ship.make(plainEdit(api.Put, "f", renamed))
			deleted := shore.TakeOwn()
			if c.epochHasBatch {
				third.take(ship.TakeOwn())
			}
			if c.epochHasDelete {
				third.take(deleted)
			}
			noError(t, third.compact())
			ship.take(deleted)
			ship.restate()
			ship.rejoin(third)
			ship.restate()
			if got := slices.Sorted(slices.Values(ship.quarantined())); !slices.Equal(got, c.want) {
				t.Errorf("the quarantine has %q; want %q", got, c.want)
			}
		})
	}
}

// The claim stands in the old view, and has fallen in the new.
func TestACompletedPutCountsAlikeWhateverAClaimThatHasSinceLostHadDone(t *testing.T) {
	for name, c := range map[string]struct {
		claim api.Edit
		then  []api.Edit
		want  string
	}{
		"it removed the counter": {ifPresent(api.Patch, "f", `{"n":null}`), nil, `deleted {"n":1123,"note":"new"}`},
		"a set took its increment": {
			ifPresent(api.Increment, "f", `{"n":4000}`), []api.Edit{plainEdit(api.Patch, "f", `{"n":null}`), plainEdit(api.Increment, "f", `{"n":5}`)},
			`deleted {"n":1008,"note":"new"}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			ship, shore := shipAndShore(t, false)
			shore.make(plainEdit(api.Put, "f", `{"n":100}`))
			ship.take(shore.TakeOwn())
			ship.make(plainEdit(api.Increment, "f", `{"n":20}`))
			ship.make(plainEdit(api.Put, "f", `{"n":120,"note":"new"}`))
			ship.make(c.claim, unrelated) // a batch falls to the delete
			for _, e := range append(c.then, plainEdit(api.Increment, "f", `{"n":3}`)) {
				ship.make(e)
			}
			shore.make(plainEdit(api.Increment, "f", `{"n":600}`))
			shore.make(plainEdit(api.Increment, "f", `{"n":400}`))
			shore.make(deleteTheBill)
			waysToHear["in an epoch that has the put"](ship, shore)
			ship.restate()
			if got := ship.quarantined(); !slices.Contains(got, c.want) {
				t.Errorf("the quarantine has %q; want %s among them", got, c.want)
			}
		})
	}
}
