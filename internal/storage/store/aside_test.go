package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// slowSteps is how many steps on a document of a megabyte make a write slow.
const slowSteps = 40

func (d *depot) putMegabyte(key string) {
	_, err := d.Write([]api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{"text":"` + strings.Repeat("x", 1_000_000) + `"}`)}}, "")
	noError(d.t, err)
}

func (d *depot) increment(key string) error {
	_, err := d.Write([]api.Edit{{Op: api.Increment, Key: key, Doc: []byte(`{"n":1}`)}}, "")
	return err
}

func (d *depot) wantCount(key string, want int) {
	d.t.Helper()
	var doc struct{ N int }
	if err := json.Unmarshal([]byte(d.shows(key)), &doc); err != nil || doc.N != want {
		d.t.Errorf("%s has a count of %d, and not %d: %v", key, doc.N, want, err)
	}
}

// startSlowWrite returns once a slow write has come to its last step, where it stays until finish is called.
func (d *depot) startSlowWrite(key string) (finish func() error) {
	d.putMegabyte(key)
	goOn, over := make(chan struct{}), make(chan struct{})
	slow := &store.Transaction{Steps: slices.Repeat([]store.Step{{Key: key, Op: api.Increment, Doc: []byte(`{"n":1}`)}}, slowSteps)}
	slow.Steps[slowSteps-1].See = func([]byte) (bool, error) {
		<-goOn
		return true, nil
	}
	go func() {
		defer close(over)
		d.Transact([]*store.Transaction{slow})
	}()
	synctest.Wait()
	return func() error {
		close(goOn)
		<-over
		return slow.Err
	}
}

func TestASlowWriteHoldsUpOnlyTheWritesToItsKeys(t *testing.T) {
	inBubble(t, func(t *testing.T) { // which fails if all are blocked
		d := newDepot(t, 1)
		finish := d.startSlowWrite("wide")
		var waiting sync.WaitGroup
		waiting.Go(func() { noError(t, d.increment("wide")) })
		waiting.Go(func() { noError(t, d.CloseTotals()) })
		synctest.Wait()
		for range 1100 { // more than the first headroom
			noError(t, d.increment("other"))
		}
		noError(t, errors.Join(d.Checkpoint(t.Context()), d.compact()))
		if doc := d.shows("wide"); strings.Contains(doc, `"n"`) {
			t.Errorf("a write to a reserved key was made: %.20s", doc)
		}
		noError(t, finish())
		waiting.Wait()
		for _, then := range []func(){func() {}, d.crash, func() { noError(t, d.compact()) }} {
			then()
			d.wantCount("wide", slowSteps+1)
			d.wantCount("other", 1100)
		}
	})
}

func TestASlowWriteThatNothingOvertakesSkipsNoNumbers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		finish := d.startSlowWrite("wide")
		before := d.Seq(d.Writer())
		noError(t, finish())
		if used := d.Seq(d.Writer()) - before; used != slowSteps {
			t.Errorf("%d steps took %d numbers", slowSteps, used)
		}
	})
}

func TestAPipelineOfWritesToAWideDocumentGivesWayAndKeepsItsOrder(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		d.putMegabyte("wide")
		var order []string
		seen := func(name string) func([]byte) (bool, error) {
			return func([]byte) (bool, error) {
				time.Sleep(time.Second)
				order = append(order, name)
				return true, nil
			}
		}
		var pipeline []*store.Transaction
		var want []string
		for i := range slowSteps {
			want = append(want, fmt.Sprint(i))
			pipeline = append(pipeline, &store.Transaction{Steps: []store.Step{{Key: "wide", Op: api.Increment, Doc: []byte(`{"n":1}`), See: seen(want[i])}}})
		}
		var clients sync.WaitGroup
		clients.Go(func() { d.Transact(pipeline) })
		synctest.Wait()
		d.Transact([]*store.Transaction{{Steps: []store.Step{{Key: "other", See: seen("other")}}}})
		clients.Wait()
		if at := slices.Index(order, "other"); at == slowSteps || !slices.Equal(slices.Delete(order, at, at+1), want) {
			t.Errorf("the other write was made after %d, and the pipeline in the order %v", at, order)
		}
		d.wantCount("wide", slowSteps)
	})
}

func TestAHungDiskTurnsAwayTheWritesThatWaitForASlowOne(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1, func(cfg *store.Config) { cfg.Now = time.Now })
		disk := d.turnMoody()
		d.crash()
		var hangs atomic.Bool
		thawed := make(chan struct{})
		disk.beforeSync = func() {
			if hangs.Load() {
				<-thawed
			}
		}
		finish := d.startSlowWrite("wide")
		waited, finished := make(chan error, 1), make(chan error, 1)
		go func() { waited <- d.increment("wide") }()
		synctest.Wait()
		hangs.Store(true)
		go func() { finished <- finish() }()
		for range 12 {
			time.Sleep(time.Second)
			d.RefuseWaiting()
		}
		if err := <-waited; !errors.Is(err, store.ErrDisk) {
			t.Errorf("the write that waited got %v", err)
		}
		close(thawed)
		noError(t, <-finished)
		d.wantCount("wide", slowSteps)
	})
}

func TestDraftingAsideChangesNoOutcomeOfAHistory(t *testing.T) {
	for seed := range *combinedHistories {
		store.DraftAsideFrom(t, 1<<30)
		want := playBatches(t, seed)
		store.DraftAsideFrom(t, 0)
		wantSameHistory(t, seed, playBatches(t, seed), want)
	}
}

func TestSlowAndQuickWritersLoseNothingToEachOther(t *testing.T) {
	store.DraftAsideFrom(t, 0)
	const clients, rounds = 3, 30
	d := newDepot(t, 1)
	var all sync.WaitGroup
	for client := range clients {
		all.Go(func() {
			for round := range rounds {
				edits := []api.Edit{{Op: api.Increment, Key: "a", Doc: []byte(`{"n":1}`), IfMatch: []api.Condition{"", "*"}[round%2]}, {Op: api.Increment, Key: "b", Doc: []byte(`{"n":1}`)}}
				for range 2 { // the second is a repeat
					_, err := d.Write(edits, fmt.Sprint(client, "/", round))
					noError(t, err)
				}
			}
		})
		all.Go(func() {
			for range rounds {
				noError(t, errors.Join(d.increment("a"), d.increment("other"), d.CloseTotals(), d.increment("other")))
			}
		})
	}
	all.Wait()
	for _, then := range []func(){d.crash, func() { noError(t, d.compact()) }} {
		then()
		d.wantCount("a", 2*clients*rounds)
		d.wantCount("b", clients*rounds)
		d.wantCount("other", 2*clients*rounds)
	}
}

func TestAWriteIsRefusedIfItsClientLosesItsRightWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		var revoked atomic.Bool
		errRevoked := errors.New("revoked")
		guard := func() error { return map[bool]error{true: errRevoked}[revoked.Load()] }
		finish := d.startSlowWrite("wide")
		var waiting sync.WaitGroup
		for _, steps := range []int{1, slowSteps} {
			waiting.Go(func() {
				edits := slices.Repeat([]api.Edit{{Op: api.Increment, Key: "wide", Doc: []byte(`{"n":1}`)}}, steps)
				if _, err := d.WriteFor(store.Guarded(t.Context(), guard), edits, ""); !errors.Is(err, errRevoked) {
					t.Errorf("a write of %d steps got %v", steps, err)
				}
			})
		}
		synctest.Wait()
		revoked.Store(true)
		noError(t, finish())
		waiting.Wait()

		// This one loses its right while it is drafted.
		revoked.Store(false)
		slow := &store.Transaction{Guard: guard, Steps: slices.Repeat([]store.Step{{Key: "wide", Op: api.Increment, Doc: []byte(`{"n":1}`)}}, slowSteps)}
		slow.Steps[slowSteps-1].See = func([]byte) (bool, error) {
			revoked.Store(true)
			return true, nil
		}
		if d.Transact([]*store.Transaction{slow}); !errors.Is(slow.Err, errRevoked) {
			t.Errorf("the slow write got %v", slow.Err)
		}
		d.wantCount("wide", slowSteps)
	})
}

func TestASlowScriptHoldsUpNoOtherThatOnlyLooksAtTheSameKey(t *testing.T) {
	inBubble(t, func(t *testing.T) { // which fails if all are blocked
		d := newDepot(t, 1)
		d.putMegabyte("wide")
		goOn, looks := make(chan struct{}), store.Act{Key: "record", See: func([]byte) error { return nil }}
		wide, last := store.Noting(0), store.Noting(0)
		wide.Key, last.Key, last.See = "wide", "wide", func([]byte) error { <-goOn; return nil }
		var waiting sync.WaitGroup
		waiting.Go(func() {
			_, err := d.Perform(t.Context(), store.Script{Acts: append(slices.Repeat([]store.Act{looks, wide}, slowSteps), last)})
			noError(t, err)
		})
		synctest.Wait()
		waiting.Go(func() { noError(t, d.increment("record")) })
		_, err := d.Perform(t.Context(), store.Script{Acts: []store.Act{looks, store.Noting(0)}})
		if synctest.Wait(); err != nil || strings.Contains(d.shows("record"), `"n"`) {
			t.Errorf("a key was written while a slow script relied on it: %v", err)
		}
		close(goOn)
		waiting.Wait()
	})
}

func TestAnImpatientScriptWaitsForNoSlowOneAndHoldsUpNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T) { // which fails if all are blocked
		d := newDepot(t, 1)
		d.putMegabyte("wide")
		goOn, wide, last := make(chan struct{}), store.Noting(0), store.Noting(0)
		wide.Key, last.Key, last.See = "wide", "wide", func([]byte) error { <-goOn; return nil }
		var slow sync.WaitGroup
		slow.Go(func() {
			_, err := d.Perform(t.Context(), store.Script{Acts: append(slices.Repeat([]store.Act{wide}, slowSteps), last)})
			noError(t, err)
		})
		synctest.Wait()
		_, errs := d.PerformAll(t.Context(), []store.Script{{Acts: []store.Act{wide}, Impatient: true}, {Acts: []store.Act{store.Noting(0)}, Impatient: true}})
		if !errors.Is(errs[0], store.ErrOccupied) || errs[1] != nil {
			t.Errorf("they gave %v", errs)
		}
		close(goOn)
		slow.Wait()
	})
}
