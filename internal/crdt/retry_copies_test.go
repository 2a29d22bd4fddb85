package crdt

import (
	"fmt"
	"strings"
	"testing"
)

// playWithEpochs plays each story as it is, and then with two epochs at each line that says "epochs at" some replica.
func playWithEpochs(t *testing.T, stories map[string]string) {
	for name, story := range stories {
		lines := strings.Split(strings.TrimSpace(story), "\n")
		for chosen := -1; chosen < len(lines); chosen++ {
			var told []string
			for i, line := range lines {
				if at, isMark := strings.CutPrefix(strings.TrimSpace(line), "epochs at "); !isMark && at != "" {
					told = append(told, line)
				} else if i == chosen {
					told = append(told, at+" adopts", at+" pools-heard", at+" pools-heard")
				}
			}
			if chosen < 0 || strings.Contains(lines[chosen], "epochs at") {
				ending := told[len(told)-1]
				t.Run(fmt.Sprint(name, "/", chosen), func(t *testing.T) {
					playStory(t, strings.Join(append(told, "1 pools", "1 pools", ending), "\n"))
				})
			}
		}
	}
}

func TestWhatIsDoneToOneRetryHoldsForBoth(t *testing.T) {
	entries := map[string]string{
		"deleted": `
			1 put {}
			heal
			1 delete
			3 patch {"ship":"Ada","o":{"x":"in"}}
			3 increment {"moves":4}
			heal`,
		"lost": `
			1 claim-put {}
			3 put {"ship":"Ada","o":{"x":"in"}}
			3 increment {"moves":4}
			heal
			1 compact
			heal`,
	}
	edits := map[string]string{
		`increment {"moves":1}`:  `{"moves":5,"o":{"x":"in"},"ship":"Ada"}`,
		`patch {"ship":null}`:    `{"moves":4,"o":{"x":"in"}}`,
		`patch {"ship":"Bea"}`:   `{"moves":4,"o":{"x":"in"},"ship":"Bea"}`,
		`patch {"moves":0}`:      `{"moves":0,"o":{"x":"in"},"ship":"Ada"}`,
		`patch {"o":null}`:       `{"moves":4,"ship":"Ada"}`,
		`patch {"o":{"x":null}}`: `{"moves":4,"o":{},"ship":"Ada"}`,
		`put {}`:                 `{}`,
		`delete`:                 `nothing`,
		`claim-delete`:           `nothing`,
	}
	stories := map[string]string{}
	for reason, entry := range entries {
		for edit, want := range edits {
			for _, at := range []string{"1", "2"} {
				if reason == "lost" && strings.HasSuffix(edit, "delete") {
					continue // the other retry has then raced a delete of the winner's document: see below
				}
				stories[reason+"/"+at+" "+edit] = entry + `
					1 retry
					2 retry
					epochs at 1
					epochs at 2
					4 hears 1
					4 hears 2
					epochs at 4
					` + at + " " + edit + `
					epochs at 1
					epochs at 2
					heal => ` + want
			}
		}
	}
	deleted, lost := entries["deleted"], entries["lost"]
	stories["a delete of the winner's document"] = lost + `
		1 retry
		2 retry
		1 delete
		epochs at 1
		epochs at 2
		heal => nothing`
	stories["an edit that raced the other's delete"] = deleted + `
		1 retry
		2 retry
		2 patch {"late":1}
		1 delete
		epochs at 1
		epochs at 2
		heal => deleted 2 {"late":1}`
	stories["a number is respelt"] = `
		1 put {}
		heal
		1 delete
		3 patch {"tons":1.5}
		heal
		1 retry
		2 retry
		2 put {"tons":1.50}
		epochs at 2
		heal => {"tons":1.50}`
	stories["a late edit raced nothing"] = deleted + `
		1 retry
		2 retry
		1 hears 2
		epochs at 1
		2 patch {"late":1}
		heal => {"late":1,"moves":4,"o":{"x":"in"},"ship":"Ada"}`
	racedAgain := lost + `
		1 retry
		2 retry
		3 delete
		heal => deleted 1 {"moves":4,"o":{"x":"in"},"ship":"Ada"}
		epochs at 1
		heal`
	stories["both are listed once, and discarded together"] = racedAgain + `
		1 discard
		epochs at 1
		heal => nothing`
	stories["both are retried again, twice"] = racedAgain + `
		1 retry
		2 retry
		epochs at 1
		2 patch {"ship":null}
		heal => {"moves":4,"o":{"x":"in"}}`
	stories["each is listed at its own depot, and retried there"] = lost + `
		1 retry
		2 retry
		3 delete
		1 overhears 3
		2 overhears 3
		1 retry
		2 retry
		epochs at 1
		epochs at 2
		heal => {"moves":4,"o":{"x":"in"},"ship":"Ada"}`
	stories["a discard of one leaves the other where it shows"] = lost + `
		1 retry
		3 delete
		2 hears 3
		2 retry
		1 hears 3
		1 discard
		epochs at 1
		epochs at 2
		heal => {"moves":4,"o":{"x":"in"},"ship":"Ada"}`
	playWithEpochs(t, stories)
}

func TestALongerRetryStandsBesideAShorter(t *testing.T) {
	const retried = `
		1 put {}
		heal
		1 delete
		2 patch {"ship":"Ada"}
		2 increment {"n":1}
		1 hears 2
		2 patch {"cargo":"grain"}
		2 increment {"n":10}
		3 hears 1
		3 hears 2
		4 hears 3
		1 retry
		3 retry
		1 overhears 2
		`
	const epochs = "\nepochs at 1\nepochs at 3\n"
	playWithEpochs(t, map[string]string{
		"the rest is discarded":  retried + "1 discard" + epochs + `heal => {"cargo":"grain","n":11,"ship":"Ada"}`,
		"the rest is retried":    retried + "1 retry" + epochs + `heal => {"cargo":"grain","n":11,"ship":"Ada"}`,
		"the shorter is reset":   retried + `1 patch {"n":100}` + epochs + `heal => {"cargo":"grain","n":110,"ship":"Ada"}`,
		"the longer is reset":    retried + `3 patch {"n":100}` + epochs + `heal => {"cargo":"grain","n":100,"ship":"Ada"}`,
		"the shorter is deleted": retried + "1 delete" + epochs + `heal => deleted 3 {"cargo":"grain","n":10}`,
	})
}

// Replica 2's copy of the 10 lies unlisted beside its own 100, since the twin of it shows.
func TestSettlingAnEntryLeavesTheTwinsOfWhatItHides(t *testing.T) {
	const add, retry = "2 increment {\"n\":100}\n", "2 retry\n"
	stories := map[string]string{}
	for order, steps := range map[string]string{"added first": add + retry, "retried first": retry + add} {
		for verb, want := range map[string]string{"retry": `{"n":110}`, "discard": `{"n":10}`} {
			stories[order+"/"+verb] = `
				3 put {}
				heal
				3 delete
				1 increment {"n":1}
				2 increment {"n":10}
				heal
				1 retry
				2 retry
				1 delete
				1 retry
				` + steps + `
				heal => deleted 2 {"n":100}; {"n":10}
				epochs at 3
				3 ` + verb + `
				heal => ` + want
		}
	}
	playWithEpochs(t, stories)
}

func TestALateRetryFindsTheDiscardOfItsOrphan(t *testing.T) {
	playStory(t, `
		1 put {}
		2 hears 1
		4 hears 1
		2 patch {"v":1}
		4 patch {"w":1}
		1 delete
		3 put {"own":1}
		3 overhears 2
		3 compact
		3 retry
		1 hears 2
		1 hears 4
		1 adopts
		1 discard
		1 compact
		heal => deleted 4 {"w":1}; {"own":1,"v":1}`)
}

// Replica 1 sets a deadline that has seen the increments. It needs no Due, since their retry had accepted
// an earlier one. But a fold lets the retry's Expiry give way to its writer's next.
func TestRetriedIncrementsStayDueAfterAFold(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.must(a, Put, `{}`)
	s.heal()
	s.must(a, Delete, "")
	_, _ = s.run(b, false, s.edit("k", Increment, `{"n":4}`, false, 50_000))
	s.settle(b, "k", &s.heal().Quarantine()[0], true)
	s.must(b, Put, `{"n":4}`)
	s.heal()
	last, _ := s.run(a, false, s.edit("k", Patch, `{}`, false, 50_000))
	for folds := range 3 {
		if got := describe(s.heal().At(last.Time + 50_000)); got != "" {
			t.Fatalf("after %d folds, the expired document leaves %s", folds, got)
		}
		s.pool(a, s.replicas...)
	}
}

func TestAFoldListsNoIncrementsThatADiscardedCopyHadReplaced(t *testing.T) {
	s := newSwarm(t, 1, 4)
	a, b, c, d := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.must(a, Put, `{}`)
	s.heal()
	s.must(a, Delete, "")
	s.must(b, Patch, `{"n":100}`)
	s.must(a, Put, `{}`)
	s.heal()
	s.must(c, Increment, `{"n":2}`)
	s.sync(c, b)
	s.settle(b, "k", &b.state().Quarantine()[0], true)
	_, _ = s.run(a, false, s.edit("k", Patch, `{}`, false, 1))
	s.heal()
	s.must(a, Put, `{"new":1}`)
	s.settle(a, "k", &s.heal().Quarantine()[0], false)
	s.must(d, Patch, `{"late":1}`)
	before := describe(s.heal())
	s.now = 1e9 // the epoch's time is before the deadline, so it only carries the clearing over
	s.compactUnchecked(a)
	if after := describe(s.heal()); after != before {
		t.Errorf("%s became %s", before, after)
	}
}

// A late retry falls, since its entry stood. All that is left of that is a value which its writer has removed, and which a fold prunes.
func TestAFoldDoesNotStrandARetryByPruning(t *testing.T) {
	s := newSwarm(t, 1, 3)
	a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(a, Put, `{"gone":1}`)
	s.heal()
	s.mustClaim(a, Patch, `{"by":1}`)
	s.mustClaim(c, Patch, `{"by":3,"v":3}`)
	s.mustClaim(b, Patch, `{"v":2,"gone":null}`)
	s.sync(b, c)
	s.settle(c, "k", &c.state().Quarantine()[0], true)
	s.sync(b, a)
	s.mustClaim(a, Put, `{"v":2}`)
	s.compact(a)
	b.adopt(s.newest)
	s.mustClaim(a, Patch, `{"w":1}`)
	s.mustClaim(b, Patch, `{"w":2}`)
	s.must(b, Patch, `{"v":null}`)
	s.sync(b, a)
	s.settle(a, "k", &a.state().Quarantine()[0], false)
	before := describe(s.heal())
	s.compact(a)
	if after := describe(s.heal()); after != before {
		t.Errorf("%s became %s", before, after)
	}
}

func TestARetryThatDoesNotStandShowsOrIsListed(t *testing.T) {
	const (
		byADelete = `
			1 put {}
			heal
			2 patch {"cargo":"grain"}
			2 increment {"n":7}
			1 claim-patch {"by":1}
			3 claim-delete
			3 hears 2
			3 retry
			`
		byACreation = `
			2 put {"cargo":"grain"}
			2 increment {"n":7}
			1 claim-put {"by":1}
			3 claim-put {"by":3}
			3 hears 2
			3 retry
			1 hears 2
			`
		waiting = `
			1 put {}
			heal
			1 delete
			2 patch {"v":1}
			2 increment {"n":7}
			3 hears 1
			3 hears 2
			3 retry
			4 overhears 3
			4 compact
			4 shows orphaned 3 {"n":7,"v":1}; {}
			`
	)
	playWithEpochs(t, map[string]string{
		"its entry lands": byADelete + `
			epochs at 1
			heal => lost-claim 3 {}; {"by":1,"cargo":"grain","n":7}
			epochs at 1
			1 delete
			heal => lost-claim 3 {}`,
		"its entry raced another delete, and is discarded": byADelete + `
			4 hears 1
			4 delete
			4 overhears 2
			4 discard
			epochs at 4
			1 hears 3
			epochs at 1
			heal => lost-claim 3 {"cargo":"grain","n":7}; lost-claim 3 {}`,
		"its entry lost to another claim, and is discarded": byACreation + `
			1 discard
			epochs at 1
			heal => lost-claim 3 {"by":3}; lost-claim 3 {"cargo":"grain","n":7}; {"by":1}
			epochs at 1
			1 retry last
			heal => lost-claim 3 {"by":3}; {"by":1,"cargo":"grain","n":7}`,
		"the discard knew that it had fallen": byACreation + `
			heal
			epochs at 1
			1 discard last
			heal => lost-claim 3 {"by":3}; {"by":1}`,
		"it waits, and lands": waiting + `heal => {"n":7,"v":1}`,
		"it waits, and is retried": waiting + `
			4 retry
			epochs at 4
			2 adopts
			4 adopts
			4 overhears 2
			4 shows {"n":7,"v":1}
			heal => deleted 4 {"n":7,"v":1}; {}`,
		"it waits, and its entry shows": waiting + `
			2 adopts
			4 overhears 2
			4 shows {"n":7,"v":1}
			heal => {"n":7,"v":1}`,
		"an orphan lands, and the retry's document has been edited": `
			1 put {}
			2 hears 1
			2 increment {"n":7}
			3 overhears 2
			3 compact
			3 retry
			3 patch {"late":1}
			1 hears 2
			1 adopts
			epochs at 1
			heal => {"late":1,"n":7}`,
	})
}

// Depots write to a deleted document, and operators retry in bulk whatever has reached them so far.
func TestRetriesInBulkGiveWhatTheWritesWouldHave(t *testing.T) {
	seeds(t, 150, func(t *testing.T, seed uint64) {
		play := func(deleted bool) string {
			s := newSwarm(t, seed, 5)
			operators, writers := s.replicas[:1+seed%2], s.replicas[2:]
			s.must(operators[0], Put, `{}`)
			s.heal()
			for i := 0; deleted && i < len(operators); i++ {
				s.must(operators[i], Delete, "")
			}
			setAt := s.rng.IntN(15)
			for i := range 30 {
				w, other, operator := writers[s.rng.IntN(3)], writers[s.rng.IntN(3)], operators[s.rng.IntN(len(operators))]
				switch dice := s.rng.IntN(10); {
				case i == setAt:
					s.must(w, Patch, `{"n":1000000000000}`)
				case dice < 2:
					s.must(w, Increment, fmt.Sprintf(`{"n":%d}`, 1<<i))
				case dice < 4:
					s.must(w, Patch, fmt.Sprintf(`{"%c":"v%d"}`, 'x'+dice%2, i))
				case dice < 6:
					s.sync(other, w)
				case dice < 9:
					s.sync(w, operator)
					s.retryInBulk(operator, dice == 8)
				default: // an epoch that lacks the delete, and so sums what has been retried
					s.closeTotals(w)
					s.compact(w)
					for _, r := range s.replicas {
						r.adopt(s.newest)
					}
				}
			}
			s.heal()
			s.retryInBulk(operators[0], false)
			return string(s.heal().JSON())
		}
		if got, want := play(true), play(false); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

// The increments of a fallen retry came from a total that a delete had seen, and that a fold drops.
func TestAFoldDoesNotListTheIncrementsOfAFallenRetry(t *testing.T) {
	s := newSwarm(t, 1, 3)
	a, b, d := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(a, Put, `{}`)
	s.heal()
	s.must(a, Increment, `{"n":1}`)
	s.sync(a, b)
	s.mustClaim(b, Put, `{"y":1}`)
	s.must(d, Delete, "")
	s.mustClaim(a, Increment, `{"n":2}`)
	s.sync(a, d)
	s.settle(d, "k", &d.state().Quarantine()[0], true)
	before := describe(s.heal())
	for range 3 {
		s.compact(a)
		for _, r := range s.replicas {
			s.catchUp(r)
			s.closeTotals(r)
		}
		if after := describe(s.heal()); after != before {
			t.Fatalf("%s became %s", before, after)
		}
	}
}

// The second depot's delete took the increment that both had retried, and so also ended the first depot's document.
func TestSettlingWhatRacedTheDeleteOfATwinBringsNoDocumentBack(t *testing.T) {
	const ended = `
		1 put {}
		heal
		3 increment {"n":5}
		1 delete
		heal
		1 retry
		2 retry
		1 increment {"n":1}
		4 hears 1
		4 patch {"z":1}
		2 delete
		heal => deleted 1 {"n":1}; deleted 4 {"z":1}
		`
	playStories(t, map[string]string{
		"a discard": ended + `1 discard
			heal => deleted 4 {"z":1}
			1 compact
			heal => deleted 4 {"z":1}`,
		"a retry": ended + `1 retry
			heal => deleted 4 {"z":1}; {"n":1}
			1 compact
			heal => deleted 4 {"z":1}; {"n":1}`,
	})
}
