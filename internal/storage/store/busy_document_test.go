package store_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/steps"
)

// A pattern is one round of what an application does to the document "busy", which another depot has just
// created, or to the key "churned", which it has just deleted.
type pattern func(round int) [][]api.Edit

func withTTL(e api.Edit, ttl api.TTL) api.Edit {
	e.TTL = ttl
	return e
}

func fieldOf(name string, round int) string { return fmt.Sprintf(`{%q:%d}`, name, round) }

var plainPatterns = map[string]pattern{
	"a batch adds to a total": func(i int) [][]api.Edit {
		return [][]api.Edit{{plainEdit(api.Put, fmt.Sprint("container/", i), `{}`), plainEdit(api.Increment, "busy", `{"n":1}`)}}
	},
	"a batch sets a field": func(i int) [][]api.Edit {
		return [][]api.Edit{{plainEdit(api.Patch, "a", `{"f":1}`), plainEdit(api.Patch, "busy", fieldOf("f", i))}}
	},
	"a batch adds a member and removes one": func(i int) [][]api.Edit {
		return [][]api.Edit{{plainEdit(api.Patch, "a", `{"f":1}`), plainEdit(api.Patch, "busy", fmt.Sprintf(`{"queue":{"%d":1,"%d":null}}`, i, i-1))}}
	},
	"a put and a delete": func(i int) [][]api.Edit {
		return [][]api.Edit{{plainEdit(api.Put, "churned", fieldOf("f", i))}, {plainEdit(api.Delete, "churned", "")}}
	},
	"a document expires and is put again": func(i int) [][]api.Edit {
		return [][]api.Edit{{withTTL(plainEdit(api.Put, "churned", fieldOf("f", i)), "1ms")}}
	},
}

var claimPatterns = map[string]pattern{
	"a booking adds to a total": func(i int) [][]api.Edit {
		return [][]api.Edit{{putIfFree(fmt.Sprint("booking/", i), `{}`), plainEdit(api.Increment, "busy", `{"n":1}`)}}
	},
	"bookings add to a total, and so does a claim": func(i int) [][]api.Edit {
		add := plainEdit(api.Increment, "busy", `{"n":1}`)
		return [][]api.Edit{{putIfFree(fmt.Sprint("a/", i), `{}`), add}, {putIfFree(fmt.Sprint("b/", i), `{}`), add}, {putIfFree(fmt.Sprint("c/", i), `{}`), add},
			{ifPresent(api.Increment, "busy", `{"n":1}`)}}
	},
	"a hold is renewed by a patch": func(i int) [][]api.Edit {
		return [][]api.Edit{{withTTL(ifPresent(api.Patch, "busy", fieldOf("f", i)), "30s")}}
	},
	"a hold is renewed by a put": func(int) [][]api.Edit {
		return [][]api.Edit{{withTTL(ifPresent(api.Put, "busy", `{"by":"Ada"}`), "30s")}}
	},
	"take, patch, release": func(i int) [][]api.Edit {
		return [][]api.Edit{{putIfFree("churned", `{}`)}, {ifPresent(api.Patch, "churned", fieldOf("f", i))}, {ifPresent(api.Delete, "churned", "")}}
	},
	"a claim and a plain delete": func(int) [][]api.Edit {
		return [][]api.Edit{{putIfFree("churned", `{}`)}, {plainEdit(api.Delete, "churned", "")}}
	},
	"a hold expires and is taken again": func(i int) [][]api.Edit {
		return [][]api.Edit{{withTTL(putIfFree("churned", fieldOf("f", i)), "1ms")}}
	},
	"two keys are taken and released together": func(int) [][]api.Edit {
		return [][]api.Edit{{putIfFree("churned", `{}`), putIfFree("crane", `{}`)}, {ifPresent(api.Delete, "churned", ""), ifPresent(api.Delete, "crane", "")}}
	},
	"two keys are patched together": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Patch, "busy", fieldOf("f", i)), ifPresent(api.Patch, "a", fieldOf("f", i))}}
	},
	"an increment has a condition": func(int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Increment, "busy", `{"n":1}`)}}
	},
	"two fields are patched in turn": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Patch, "busy", fieldOf("f", i))}, {ifPresent(api.Patch, "busy", fieldOf("g", i))}}
	},
	"a field is claimed and released": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Patch, "busy", fieldOf("f", i))}, {ifPresent(api.Put, "busy", `{}`)}}
	},
}

var deadlinePatterns = map[string]pattern{
	"a hold is released": func(i int) [][]api.Edit {
		return [][]api.Edit{{withTTL(putIfFree("churned", fieldOf("f", i)), "1h")}, {ifPresent(api.Delete, "churned", "")}}
	},
	"a slot is held, edited and confirmed": func(i int) [][]api.Edit {
		return [][]api.Edit{{withTTL(ifPresent(api.Patch, "busy", fieldOf("f", i)), "1h")}, {plainEdit(api.Patch, "busy", fieldOf("f", i))},
			{withTTL(ifPresent(api.Patch, "busy", `{}`), "never")}}
	},
	"a counter is put back": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Increment, "busy", `{"n":-1}`)}, {withTTL(ifPresent(api.Put, "busy", fieldOf("n", 5000-i)), "1h")}}
	},
}

// These leave something new behind in each round.
var memberPatterns = map[string]pattern{
	"a claim adds a member and removes one": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Patch, "busy", fmt.Sprintf(`{"queue":{"%d":1,"%d":null}}`, i, i-1))}}
	},
	"so does one with a ttl": func(i int) [][]api.Edit {
		return [][]api.Edit{{withTTL(ifPresent(api.Patch, "busy", fmt.Sprintf(`{"queue":{"%d":1,"%d":null}}`, i, i-1)), "1h")}}
	},
	"a counter comes and goes before a deadline": func(i int) [][]api.Edit {
		return [][]api.Edit{{plainEdit(api.Increment, "busy", fmt.Sprintf(`{"%d":1}`, i))}, {withTTL(plainEdit(api.Patch, "busy", fmt.Sprintf(`{"%d":null}`, i-1)), "1h")}}
	},
	"an old member comes back": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Patch, "busy", fmt.Sprintf(`{"a":{"%d":1,"%d":null},"b":{"%d":1}}`, i, i-1, i))},
			{ifPresent(api.Patch, "busy", fmt.Sprintf(`{"b":{"%d":null,"x":null}}`, i))}, {ifPresent(api.Patch, "busy", fmt.Sprintf(`{"b":{"%d":2}}`, i/2))},
			{ifPresent(api.Patch, "busy", fmt.Sprintf(`{"b":{"%d":null}}`, i/2))}}
	},
	"a conditional put has a new member": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Put, "busy", fmt.Sprintf(`{"queue":{"%d":1}}`, i))}}
	},
	"a plain put follows a claim": func(i int) [][]api.Edit {
		return [][]api.Edit{{ifPresent(api.Patch, "busy", fmt.Sprintf(`{"%d":1}`, i))}, {plainEdit(api.Put, "busy", `{}`)}}
	},
	"a counter comes and goes": func(i int) [][]api.Edit {
		return [][]api.Edit{{plainEdit(api.Increment, "busy", fmt.Sprintf(`{"%d":1}`, i))}, {plainEdit(api.Patch, "busy", fmt.Sprintf(`{"%d":null}`, i-1))}}
	},
}

// playPatterns writes and reads at a depot that is cut off. Each pattern has keys of its own.
func playPatterns(t *testing.T, patterns map[string]pattern, rounds int) {
	all := newClaimants(t, 2)
	here, other := all[0], all[1]
	for _, name := range slices.Sorted(maps.Keys(patterns)) {
		other.make(plainEdit(api.Put, name+"busy", `{}`), plainEdit(api.Put, name+"a", `{}`), plainEdit(api.Put, name+"churned", `{}`))
		other.make(plainEdit(api.Delete, name+"churned", ""))
		here.take(other.TakeOwn())
		for i := range rounds {
			for _, edits := range patterns[name](i) {
				for k := range edits {
					edits[k].Key = name + edits[k].Key
				}
				here.make(edits...)
				here.shows(name+"busy", name+"churned")
			}
		}
		here.checkCached(name + "busy")
		here.checkCached(name + "churned")
	}
}

// checkCached compares a read with one that does without the cache. It also holds each
// pattern to a bound by itself, since the others' steps could hide the growth of its own.
func (c claimant) checkCached(key string) {
	v, err := c.View()
	noError(c.t, err)
	defer v.Close()
	cached, err := v.Get(key)
	noError(c.t, err)
	whole, err := v.Entries(key)
	noError(c.t, err)
	if afresh := crdt.Resolve(whole, v).At(v.Now); afresh.Exists() != (cached.Doc != nil) || afresh.Exists() && string(cached.Doc) != string(afresh.JSON()) {
		c.t.Errorf("%s reads as %s, but is %s", key, cached.Doc, afresh.JSON())
	}
	if listed := len(crdt.Resolve(whole, v).At(v.Now).Quarantine()); len(cached.Quarantined)+cached.MoreQuarantined != listed {
		c.t.Errorf("%s names %d quarantine entries and counts %d more, but has %d", key, len(cached.Quarantined), cached.MoreQuarantined, listed)
	}
	entries, abridgement, _ := v.Recent.Entries(v, key)
	if abridgement.Annex.Close(); len(entries) > 150 {
		c.t.Errorf("a write to %s starts from %d entries", key, len(entries))
	}
}

func TestPlainBatchesCostNoMoreAsAnOutageGoesOn(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) { playPatterns(t, plainPatterns, rounds) })
}

func TestClaimsOnABusyDocumentCostNoMoreAsAnOutageGoesOn(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) { playPatterns(t, claimPatterns, rounds) })
}

func TestClaimsWithDeadlinesCostNoMoreEachTime(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) { playPatterns(t, deadlinePatterns, rounds) })
}

// Each write over the total has seen every booking, and must neither name them all nor read them again.
func TestWritingOverABusyTotalCostsNoMoreAsAnOutageGoesOn(t *testing.T) {
	for name, over := range map[string]api.Edit{
		"a set":             plainEdit(api.Patch, "busy", `{"n":0}`),
		"a conditional set": ifPresent(api.Patch, "busy", `{"n":0}`),
		"a removal":         plainEdit(api.Patch, "busy", `{"n":null}`),
		"a put":             plainEdit(api.Put, "busy", `{"n":7}`),
	} {
		t.Run(name, func(t *testing.T) {
			round := func(i int) [][]api.Edit {
				return append(claimPatterns["a booking adds to a total"](i), []api.Edit{over})
			}
			steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) { playPatterns(t, map[string]pattern{"": round}, rounds) })
		})
	}
}

func TestMembersThatComeAndGoCostNoMoreAsAnOutageGoesOn(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) { playPatterns(t, memberPatterns, rounds) })
}

// Each pattern's first round is made by a rival, before all that are made here.
func TestLostClaimsCostLaterReadsAndWritesNothing(t *testing.T) {
	for name, round := range map[string]pattern{
		"increments": claimPatterns["an increment has a condition"],
		"members":    memberPatterns["a claim adds a member and removes one"],
		"holds": func(int) [][]api.Edit {
			return [][]api.Edit{{putIfFree("crane", `{}`), plainEdit(api.Put, "log", `{}`)}, {ifPresent(api.Delete, "crane", "")}}
		},
	} {
		for _, folded := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", folded: ", folded), func(t *testing.T) {
				const rounds = 300
				all := newClaimants(t, 2, func(cfg *store.Config) { cfg.Snapshot.ReplayBytes = 256 << 10 })
				here, rival := all[0], all[1]
				rival.make(plainEdit(api.Put, "busy", `{}`))
				here.take(rival.TakeOwn())
				key := round(0)[0][0].Key
				rival.make(round(0)[0]...)
				for i := range rounds {
					for _, edits := range round(i) {
						here.make(edits...)
					}
				}
				if here.take(rival.TakeOwn()); folded {
					noError(t, here.compact())
				}
				for i := range 20 {
					here.make(ifPresent(api.Patch, key, fieldOf("f", i)))
					here.make(plainEdit(api.Increment, key, `{"n":1}`))
					here.checkCached(key)
				}
			})
		}
	}
}

// The cache has added up the increments of many bookings. That must not hide what becomes of any one of them.
func TestAnAbridgedTotalIsReadAgainWhenItsPartsMatter(t *testing.T) {
	all := newClaimants(t, 2)
	here, rival := all[0], all[1]
	rival.make(putIfFree("booking/7", `{}`))
	book := func(from, to int) {
		for i := from; i < to; i++ {
			here.make(putIfFree(fmt.Sprint("booking/", i), `{}`), plainEdit(api.Increment, "a", `{"n":1}`))
		}
	}
	want := func(c claimant, when, total string) {
		if got := c.shows("a"); got != total {
			t.Fatalf("%s, %s shows %s; want %s", when, c.cfg.Name, got, total)
		}
	}
	book(0, 200)
	want(here, "at first", `{"n":200}`)
	here.take(rival.TakeOwn())
	want(here, "after an early booking has lost", `{"n":199}`)

	rival.take(here.TakeOwn())
	rival.make(plainEdit(api.Patch, "a", `{"n":1000}`))
	book(200, 300)
	here.take(rival.TakeOwn())
	want(here, "after a set that had seen some of them", `{"n":1100}`)

	here.makeTogether([]api.Edit{plainEdit(api.Patch, "a", `{"n":0}`)}, []api.Edit{plainEdit(api.Increment, "a", `{"n":5}`)})
	book(300, 400)
	rival.take(here.TakeOwn())
	for _, c := range all {
		want(c, "after a set of its own", `{"n":105}`)
	}
	noError(t, here.compact())
	want(here, "after a fold", `{"n":105}`)
}

func TestReadersShareTheFirstReadingOfABusyDocument(t *testing.T) {
	here := newClaimants(t, 1)[0]
	for range 300 {
		here.make(ifPresent(api.Increment, "a", `{"n":1}`))
	}
	here.crash()
	here.shows("b") // the judge has now read all that it needs
	read := func() {
		if got := here.shows("a"); got != `{"n":300}` {
			t.Errorf("it reads as %s", got)
		}
	}
	endFirst := here.packReads.stop(t, read)
	var second sync.WaitGroup
	second.Go(read)
	awaitIn("(*Recent).awaitLoad(", 1) // it would never end if each read the document for itself
	endFirst()
	second.Wait()
}

// Where other writers wait for the history to be read, this test never ends.
func TestAWriteThatReadsALongHistoryHoldsUpNoOther(t *testing.T) {
	all := newClaimants(t, 2)
	here, rival := all[0], all[1]
	for round := 10; round < 50; round++ { // with so many lost, a set names the others one by one
		rival.make(putIfFree(fmt.Sprint("booking/", round), `{}`))
	}
	for round := range 60 {
		counts := map[string]int{}
		for field := range 500 {
			counts[fmt.Sprint("n", field)] = 1
		}
		body, _ := json.Marshal(counts)
		here.make(putIfFree(fmt.Sprint("booking/", round), `{}`), plainEdit(api.Increment, "a", string(body)))
	}
	here.take(rival.TakeOwn())
	here.shows("a")
	for _, when := range []string{"to set a total", "after the set", "after a restart"} {
		edit := plainEdit(api.Increment, "a", `{"n0":1}`)
		if when == "to set a total" {
			edit = plainEdit(api.Patch, "a", `{"n0":1000}`)
		} else if when == "after a restart" {
			here.crash()
			here.shows("b") // the judge has now read all that it needs
		}
		release := here.packReads.stop(t, func() { here.make(edit) })
		here.make(plainEdit(api.Put, "tide", fieldOf(when, 1)))
		release()
	}
	if got := here.shows("a"); !strings.Contains(got, `"n0":1002,`) {
		t.Errorf("the totals are %.60s", got)
	}
}

// In each round two depots claim a field at once. The loser has seen its claim stand, and then fall.
func TestRivalsThatKeepMeetingCostNoMoreAsTheirLostClaimsPileUp(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 150, func(rounds int) {
		all := newClaimants(t, 2)
		for i := range rounds {
			first, second := all[i%2], all[1-i%2]
			for _, c := range []claimant{first, second} {
				c.make(ifPresent(api.Increment, "a", `{"n":1}`))
				c.make(plainEdit(api.Patch, "a", fieldOf("f", i)))
			}
			second.take(first.TakeOwn())
			first.take(second.TakeOwn())
		}
		all[0].checkCached("a")
	})
}

// In each round two depots renew a hold at once, and meet.
func TestRenewalsCostNoMoreAsLostRenewalsPileUp(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) {
		all := newClaimants(t, 2)
		for i := range rounds {
			first, second := all[i%2], all[1-i%2]
			for _, c := range []claimant{first, second} {
				c.make(withTTL(ifPresent(api.Patch, "a", fieldOf("f", i)), "1h"))
			}
			second.take(first.TakeOwn())
			first.take(second.TakeOwn())
		}
	})
}

// In each round two depots claim a field at once, and meet. One of them then writes over the winner's value, and must spare the lost ones.
func TestWritingOverAContestedFieldCostsNoMoreAsLostClaimsPileUp(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 100, func(rounds int) {
		for _, after := range []api.Edit{plainEdit(api.Patch, "a", `{"f":"free"}`), ifPresent(api.Patch, "a", `{"f":null}`)} {
			all := newClaimants(t, 2)
			for i := range rounds {
				first, second := all[i%2], all[1-i%2]
				first.make(ifPresent(api.Patch, "a", fieldOf("f", i)))
				second.make(ifPresent(api.Patch, "a", fieldOf("f", i)))
				second.take(first.TakeOwn())
				second.make(after)
				first.take(second.TakeOwn())
			}
		}
	})
}
