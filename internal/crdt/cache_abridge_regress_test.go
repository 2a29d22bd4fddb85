package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// In each of these histories a cached document once differed from the whole one.
func TestHistoriesInWhichACacheDiffered(t *testing.T) {
	members := func(seed uint64) func(*testing.T) {
		return func(t *testing.T) { annexEagerly(t); playMembers(t, seed) }
	}
	bursts := func(seed uint64, rough, eagerly bool) func(*testing.T) {
		return func(t *testing.T) {
			if eagerly {
				annexEagerly(t)
			}
			playBursts(t, seed, rough)
		}
	}
	for name, play := range map[string]func(*testing.T){
		"a mark of merged creations counted twice":          bursts(1187, false, false),
		"a Reset from before a clock went back was dropped": bursts(100793, true, false),
		"a lost claim's lifetime went without it":           bursts(300506, true, true),
		"the last guarded entry was compacted away":         bursts(300557, false, true),
		"a Reset before a lost value was not named":         bursts(300673, false, true),
		"a trial lacked the creation that it was about":     bursts(300884, true, true),
		"an Expiry that contested a clearing was dropped":   bursts(120107, true, false),
		"a value outlived its own transaction's Removal":    members(200552),
		"a claim did not rest on a Removal":                 members(200694),
		"a value before a lost one was not named":           members(200869),
		"a name was not passed on":                          members(201430),
		"a witness did not list lost increments":            members(203057),
		"a value that a Removal spared was not removed":     members(205093),
	} {
		t.Run(name, play)
	}
}

func TestABeatenObjectIsListedThoughItOnceHadACounter(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.must(a, Put, `{}`)
	s.heal()
	s.must(a, Increment, `{"crew":{"n":1}}`)
	s.must(a, Patch, `{"crew":{"n":null}}`)
	s.must(b, Patch, `{"crew":"none"}`)
	s.sync(b, a)
	if got := a.state().Conflicts(); len(got) != 1 || got[0].Value != "{}" {
		t.Errorf("the document is %s", describe(a.state()))
	}
}

// wantAnnexedClaims brings a cache up to date.
func (s *swarm) wantAnnexedClaims(r *replica, cached *cachedDoc) {
	s.t.Helper()
	if s.checkReads(r, "k", cached); cached.Annex == nil || len(cached.Annex.lost.samples) == 0 {
		s.t.Fatal("no lost claim is in the annex")
	}
}

// If that renewal stood after all, the deadline would seem to have seen it, and would not fell it.
func TestADeadlineNamesTheOneLongerRenewalAmongManyLost(t *testing.T) {
	annexEagerly(t)
	s := newSwarm(t, 1, 2)
	here, other, cached := s.replicas[0], s.replicas[1], &cachedDoc{}
	s.must(here, Put, `{}`)
	s.heal()
	s.mustClaim(here, Patch, `{"f":0}`)
	for i := range 20 {
		ttl := int64(200_000)
		if i == 10 {
			ttl = 900_000
		}
		s.batch(other, s.edit("k", Patch, `{"f":1}`, true, ttl))
	}
	s.sync(here, other)
	s.batch(other, s.edit("k", Patch, `{"f":2}`, true, 200_000))
	s.sync(other, here)
	s.wantAnnexedClaims(here, cached)
	s.checkWrite(here, map[string]*cachedDoc{"k": cached}, false, s.edit("k", Patch, `{}`, false, 500_000))
}

func TestARenewalNamesALostBatchThatHasSinceFallenToTheDeadlineInstead(t *testing.T) {
	annexEagerly(t)
	s := newSwarm(t, 1, 4)
	here, first, rival, booker, cached := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3], &cachedDoc{}
	s.must(here, Put, `{}`)
	s.heal()
	take := func(key string, i int) step { return s.edit(fmt.Sprint(key, i), Put, `{}`, true, 0) }
	s.batch(first, take("berth", 10))
	for i := range 20 {
		s.batch(rival, take("crane", i), take("berth", i))
		s.batch(booker, take("crane", i), s.edit("k", Patch, `{"f":1}`, false, 0))
	}
	if _, err := s.run(here, false, s.edit("k", Patch, `{}`, false, 500_000)); err != nil {
		t.Fatal(err)
	}
	s.sync(rival, here)
	s.sync(booker, here)
	s.wantAnnexedClaims(here, cached)
	s.sync(first, here)
	s.checkReads(here, "k", cached)
	if len(here.state().shortenedBatches()) != 1 {
		t.Fatal("no batch has fallen to the deadline")
	}
	s.checkWrite(here, map[string]*cachedDoc{"k": cached}, false, s.edit("k", Patch, `{}`, false, 900_000))
}

// A depot that saw a claim lose spares its value. Where the claim stands, that value has been left out.
func TestAValueThatARemovalSparesIsNotLeftOut(t *testing.T) {
	s := newSwarm(t, 1, 4)
	here, rival, writer, remover, cached := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3], &cachedDoc{}
	s.must(here, Put, `{}`)
	s.heal()
	take := func(i int) step { return s.edit(fmt.Sprint("crane", i), Put, `{}`, true, 0) }
	s.batch(rival, take(2))
	for i := range 6 {
		s.batch(writer, take(i), s.edit("k", Patch, fmt.Sprintf(`{"f":%d}`, i), false, 0))
	}
	s.sync(writer, here)
	s.checkReads(here, "k", cached)
	s.sync(rival, remover)
	s.sync(writer, remover)
	s.must(remover, Patch, `{"f":null}`)
	s.overhear(remover, here)
	s.checkReads(here, "k", cached)
	s.checkWrite(here, map[string]*cachedDoc{"k": cached}, false, s.edit("k", Patch, `{"f":null}`, false, 0))
}

// The delete's writer held the first of four puts that changed nothing, but was not shown it.
func TestACacheKeepsATouchThatADeleteSpares(t *testing.T) {
	id := clock.Dot{Writer: 1, Seq: 1}
	detail := ending{unshown: []clock.Dot{{Writer: 3, Seq: 1}}}
	entries := []Entry{
		{Incarnation: id, Kind: Create, Writer: 1, Seq: 1},
		{Incarnation: id, Kind: End, Writer: 2, Seq: 1, CausalContext: []clock.Dot{id, {Writer: 3, Seq: 4}}, Value: detail.encode()},
	}
	for seq := range uint64(4) {
		entries = append(entries, Entry{Incarnation: id, Kind: Touch, Writer: 3, Guarded: true, Tag: seq + 1, Seq: clock.Seq(seq + 1)})
	}
	outlook := &Folding{Cut: clock.Vector{1: 1, 2: 1, 3: 4}}
	whole := Resolve(entries, outlook)
	kept, _ := whole.Abridge(Abridgement{}, Verdicts{})
	if got, want := len(Resolve(kept, outlook).Quarantine()), len(whole.Quarantine()); kept == nil || got != want || want != 1 {
		t.Errorf("with %d of its %d entries the document lists %d writes, and whole it lists %d", len(kept), len(entries), got, want)
	}
}
