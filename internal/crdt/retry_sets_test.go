package crdt

import (
	"errors"
	"fmt"
	"testing"
)

func TestARetriedSetKeepsTheIncrementsThatItHadNotSeen(t *testing.T) {
	const lost = `
		only format10
		1 increment {"n":7}
		heal
		1 claim-patch {"by":1}
		2 claim-patch {"by":2,"n":100}
		2 increment {"n":-2}
		heal`
	playStories(t, map[string]string{
		"at once": lost + `
			1 retry
			heal => {"by":2,"n":98}`,
		"after an epoch has summed them": lost + `
			1 pools
			1 retry
			1 pools
			heal => {"by":2,"n":98}`,
		"at two depots": lost + `
			1 retry
			2 increment {"n":-3}
			2 retry
			heal => {"by":2,"n":95}`,
		"but not those that another set has taken": lost + `
			1 patch {"n":50}
			1 increment {"n":-3}
			1 retry
			heal => {"by":2,"n":97}`,
	})
}

func TestARetriedSetTakesTheCopyOfAnIncrementThatItHadSeen(t *testing.T) {
	for _, between := range []string{"heal", "1 pools"} {
		playStory(t, `
			1 put {"n":20}
			heal
			1 claim-patch {"by":1}
			2 claim-increment {"by":1,"n":-5}
			2 claim-patch {"n":100}
			heal
			`+between+`
			1 retry
			`+between+`
			1 retry
			heal => {"by":2,"n":100}`)
	}
}

func TestARetryInBulkLeavesOutALostIncrementThatALostSetHadSeen(t *testing.T) {
	retryALostSaleAndSet(t, `{"n":%d}`, -1, `{"n":100}`, `{"n":99}`)
	retryALostSaleAndSet(t, `{"n":%d}`, -1, `{"n":null}`, `{"n":-1}`)
}

func TestARetryInBulkLeavesOutALostIncrementWhoseObjectALostSetTook(t *testing.T) {
	const nested = `{"o":{"p":{"n":%d}}}`
	retryALostSaleAndSet(t, nested, 0, `{"o":null}`, `{}`)
	retryALostSaleAndSet(t, nested, 0, `{"o":{"p":null}}`, `{"o":{}}`)
	retryALostSaleAndSet(t, nested, 0, `{"o":"none"}`, `{"o":"none"}`)
	retryALostSaleAndSet(t, nested, -1, `{"o":null}`, `{"o":{"p":{"n":-1}}}`)
}

// retryALostSaleAndSet has a counter of some shape. Unseen is what the winner's depot adds to it meanwhile.
func retryALostSaleAndSet(t *testing.T, shape string, unseen int, set, want string) {
	for _, order := range [][2]int{{0, 0}, {1, 0}} {
		for _, folds := range []bool{false, true} {
			s := newSwarm(t, 1, 2)
			home, away := s.replicas[0], s.replicas[1]
			s.keys = []string{"k", "crane1", "crane2"}
			s.must(home, Put, fmt.Sprintf(shape, 20))
			s.heal()
			crane := func(key string) step { return s.edit(key, Put, `{}`, true, 0) }
			_, won := s.run(home, true, crane("crane1"), crane("crane2"))
			_, sold := s.run(away, true, crane("crane1"), s.edit("k", Increment, fmt.Sprintf(shape, -5), false, 0))
			_, counted := s.run(away, true, crane("crane2"), s.edit("k", Patch, set, false, 0))
			if err := errors.Join(won, sold, counted); err != nil {
				t.Fatal(err)
			}
			if unseen != 0 {
				s.must(home, Increment, fmt.Sprintf(shape, unseen))
			}
			for _, next := range order {
				if s.heal(); folds {
					s.pool(home, s.replicas...)
				}
				if err := s.retryOneInBulk(home, &home.state().Quarantine()[next]); err != nil {
					t.Fatal(err)
				}
			}
			if got := describe(s.heal()); got != want {
				t.Errorf("%s in order %v, with folds %v: %s", set, order, folds, got)
			}
		}
	}
}

func TestTheRetryOfALostRemovalTakesJustTheIncrementsThatItHadSeen(t *testing.T) {
	const rival = `
		only format10
		1 increment {"n":1}
		heal
		1 claim-patch {"by":1}`
	playStories(t, map[string]string{
		"it keeps the others": rival + `
			2 claim-patch {"by":2,"n":null}
			1 increment {"n":256}
			heal
			1 pools
			1 retry
			1 pools
			heal => {"by":2,"n":256}`,
		"as does a text, beside which they are a conflict": rival + `
			2 claim-patch {"by":2,"n":"shut"}
			1 increment {"n":256}
			heal
			1 retry
			heal => conflict /n=256; {"by":2,"n":"shut"}`,
		"even within an object, or of what it took for a plain number": rival + `
			2 patch {"o":{"m":5}}
			1 hears 2
			2 claim-patch {"by":2,"o":null}
			1 increment {"o":{"m":256}}
			heal
			1 retry
			heal => {"by":2,"n":1,"o":{"m":256}}`,
	})
}

func TestTheRetryOfALostRemovalOfNothingKeepsIncrements(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 claim-patch {"by":1}
		2 claim-patch {"by":2,"n":null}
		1 increment {"n":256}
		heal
		1 retry
		heal => {"by":2,"n":256}`)
}

// The sale has lost to a rival, or only to the delete. Either way the stocktake is the latest value, and had seen it.
func TestARetryInBulkLeavesOutALostIncrementThatAPlainSetHadSeen(t *testing.T) {
	for _, hasARival := range []bool{false, true} {
		for _, folds := range []bool{false, true} {
			for _, backwards := range []bool{false, true} {
				s := newSwarm(t, 1, 2)
				home, away := s.replicas[0], s.replicas[1]
				s.must(home, Put, `{"n":100}`)
				if s.heal(); hasARival {
					s.batch(home, s.edit("berth/1", Put, `{}`, true, 0))
				}
				s.must(home, Delete, ``)
				s.book(away, 1)
				s.must(away, Patch, `{"n":500}`)
				if s.heal(); folds {
					s.pool(home, s.replicas...)
				}
				s.retryInBulk(home, backwards)
				for range 2 {
					s.heal()
					s.wantAt(home, "k", `{"n":500}`)
					s.compact(home)
				}
			}
		}
	}
}

func TestACounterThatRetriesHaveMadeIsTheSameWhenItIsRetriedAgain(t *testing.T) {
	const lost = `
		only format10
		1 put {"n":100}
		heal
		1 claim-increment {"n":1}
		1 delete
		2 claim-increment {"n":-2}`
	const again = `
		3 delete
		heal
		1 retry-in-bulk`
	playStories(t, map[string]string{
		"the set took the sale": lost + `
			2 patch {"n":500}
			heal
			3 put {}
			heal
			1 retry-in-bulk
			1 shows {"n":500}` + again + `
			heal => {"n":500}`,
		"the sale was singled out": lost + `
			4 hears 2
			4 claim-patch {"n":500}
			heal
			3 put {}
			heal
			1 retry last
			1 retry
			1 shows {"n":498}` + again + `
			heal => {"n":498}`,
	})
}
