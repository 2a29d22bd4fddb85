package crdt

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
)

// cachedDoc is a document as a node's cache would keep it, if it abridged at every step.
type cachedDoc struct {
	Abridgement
	entries []Entry
	epoch   *testEpoch
	at      clock.Vector
	// compacts says that it also drops what is dead. Its writes may then name less, so only its reads are compared.
	compacts bool
}

func (c *cachedDoc) update(r *replica, key string) {
	news := slices.DeleteFunc(slices.Clone(r.overlay[key]), func(e Entry) bool { return c.at.Covers(e.Dot()) })
	holds := c.epoch == r.epoch && c.Holds(key, r.verdicts)
	if holds {
		c.entries = c.Annex.Meet(c.entries, news, c.at, r)
	}
	if !holds || c.Disturbs(c.entries, news, c.at) {
		*c, news = cachedDoc{entries: r.entries(key), epoch: r.epoch, compacts: c.compacts}, nil
	}
	c.entries, c.at = Join(nil, c.entries, news), r.clock.Clone()
	c.Thin(c.entries)
	if c.compacts {
		if kept := Resolve(c.entries, c.Annex.Beside(r)).Compact(); kept != nil {
			c.entries = kept
		}
	}
	if kept, now := Resolve(c.entries, c.Annex.Beside(r)).Abridge(c.Abridgement, r.verdicts); kept != nil {
		c.entries, c.Abridgement = kept, now
	}
	if kept, now := Resolve(c.entries, c.Annex.Beside(r)).MoveToAnnex(c.Abridgement, r.verdicts, new(spill.Pool), 1+3*int(r.writer%2)); kept != nil {
		c.entries, c.Abridgement = kept, now
	}
}

// readOf is what a read of a document gives.
func readOf(s *State) string {
	text := fmt.Sprintf("%s %x %v %d %v %v %v", s.JSON(), s.Version(), s.Exists(), s.Expires(), s.Conflicts(), s.Exists() && s.MayBeFinal(), s.Size())
	for _, c := range s.Conflicts() { // each prints as its dot
		text += fmt.Sprint(" ", c.Path.Pointer(), c.Value, c.Time, c.Winner)
	}
	more := s.FirstQuarantined(keptLost, func(h *Held) { text += fmt.Sprint(" ", h.Incarnation, h.Writer, h.Seq) })
	return fmt.Sprint(text, " and ", more, s.Provisional())
}

// rehearse returns what a write would make of some documents, or nothing if it needs them whole.
func (s *swarm) rehearse(r *replica, by Author, claims bool, steps []step, cached map[string]*cachedDoc) (made docs, served bool) {
	change, staged := NewChange(claims), stagedOutlook{r}
	for again := true; again; again, _ = change.Revise(staged, func(key string) ([]Entry, error) { return r.entries(key), nil }) {
		made = docs{}
		for i, step := range steps {
			c := cached[step.key]
			if c == nil {
				c = &cachedDoc{entries: r.entries(step.key)}
			}
			annex := c.Annex.Copy()
			stored := annex.Meet(c.entries, made[step.key], r, staged)
			state, by := Resolve(Join(nil, stored, made[step.key]), annex.Beside(staged)).At(by.Time), by
			by.Seq += clock.Seq(i)
			entries, _ := step.make(change, state, by) // if it is refused, so is the other
			if state.NeedsWhole() || change.NeedsWhole() || c.LacksNamesFor(change) || c.Disturbs(state.entries, entries, r) {
				return nil, false
			}
			made.join(docs{step.key: entries})
			var restsOn []clock.Dot
			after := Resolve(Join(nil, state.entries, entries), annex.Beside(staged)).At(by.Time)
			after.RestsOn(&Edit{op: Put}, by, func(d clock.Dot) { restsOn = raise(restsOn, d) })
			made[fmt.Sprint("the receipt of step ", i)] = []Entry{{CausalContext: restsOn, Value: fmt.Sprint(after.Size(), after.Version())}}
		}
	}
	for _, doc := range change.Finish() {
		made.join(docs{doc.Key: doc.Entries})
	}
	return made, true
}

// busyWrite edits one or two keys, and mostly the same few fields.
func (s *swarm) busyWrite(r *replica, mood uint64, rough bool) (claims bool, steps []step) {
	keys := s.rng.Perm(len(s.keys))[:1+s.rng.IntN(2)]
	if rough && s.rng.IntN(4) == 0 {
		keys = append(keys, keys[0])
	}
	for _, k := range keys {
		op, body, claim := s.randomEdit(true)
		switch dice := s.rng.IntN(10); {
		case mood%2 == 0 && dice < 5:
			op, body = Increment, `{"n":1}`
		case mood%2 == 0 && dice < 9:
			op, body = Patch, fmt.Sprintf(`{"f":%d}`, s.rng.IntN(100))
		case mood%3 == 0 && dice < 4:
			op = Delete
		}
		claim = mood%5 != 0 && (claim || mood%5 > 2)
		var ttl int64
		if (mood%7 < 2 || rough) && op != Delete && s.rng.IntN(3) == 0 {
			ttl = []int64{3000, 40_000, 200_000}[s.rng.IntN(3)]
		}
		if op == Delete && claim && !r.stateOf(s.keys[k]).At(s.now).Exists() {
			op, body = Put, `{}`
		}
		claims, steps = claims || claim, append(steps, s.edit(s.keys[k], op, body, claim, ttl))
	}
	return claims, steps
}

func TestAnAbridgedDocumentReadsAndWritesAsTheWholeOneDoes(t *testing.T) {
	abridged, served := 0, 0
	seeds(t, 35, func(t *testing.T, seed uint64) {
		more, ofThose := playBursts(t, seed, false)
		abridged, served = abridged+more, served+ofThose
	})
	if !t.Failed() && (abridged < 500 || served < abridged/2) {
		t.Errorf("%d writes were to abridged documents, and %d of those did not need them whole", abridged, served)
	}
}

// A plain delete ends again what a conditional one has ended, and must name the batches that it saw there.
func TestADeleteOfAnAbridgedDocumentFellsNoBatchThatItSaw(t *testing.T) {
	s := newSwarm(t, 1, 2)
	s.keys = []string{"k", "ledger"}
	a, b := s.replicas[0], s.replicas[1]
	countIfUnchanged := func() {
		s.batch(a, s.edit("k", Patch, `{}`, true, 0), s.edit("ledger", Increment, `{"n":1}`, false, 0))
	}
	s.plainly(a, "k", Put, `{}`)
	s.compact(a)
	countIfUnchanged()
	s.heal()
	s.mustClaim(b, Delete, "")
	s.mustClaim(b, Put, `{}`)
	s.heal()
	for range 5 {
		countIfUnchanged()
	}
	cached, by := new(cachedDoc), s.author(a)
	cached.update(a, "k")
	made, served := s.rehearse(a, by, false, []step{s.edit("k", Delete, "", false, 0)}, map[string]*cachedDoc{"k": cached})
	if cached.IsWhole() || !served {
		t.Fatal("the delete was not made on an abridged document")
	}
	s.commit(a, by, made)
	s.wantAt(a, "ledger", `{"n":6}`)
}

func TestAnAbridgedDocumentBearsDeadlinesAndClocksThatStep(t *testing.T) {
	seeds(t, 10, func(t *testing.T, seed uint64) { playBursts(t, seed, true) })
}

// checkReads brings some caches up to date, and compares what they give with the whole document.
func (s *swarm) checkReads(r *replica, key string, caches ...*cachedDoc) {
	for _, c := range caches {
		c.update(r, key)
	}
	for _, now := range []int64{s.now, s.now + r.skew, s.now + 50_000, s.now + 500_000} {
		want := readOf(r.stateOf(key).At(now))
		for _, c := range caches {
			short := Resolve(c.entries, c.Annex.Beside(r)).At(now)
			if got := readOf(short); got != want && !short.NeedsWhole() {
				s.traceCache(r, key, c)
				s.t.Fatalf("abridged, %s reads as\n%s\nand whole as\n%s", key, got, want)
			}
		}
	}
}

// checkWrite compares what a write would make of cached documents and of whole ones. It reports whether the cache served.
func (s *swarm) checkWrite(r *replica, cached map[string]*cachedDoc, claims bool, steps ...step) bool {
	by := s.author(r)
	got, served := s.rehearse(r, by, claims, steps, cached)
	want, _ := s.rehearse(r, by, claims, steps, nil)
	got.dropIdleNames(r, cached)
	want.dropIdleNames(r, cached)
	for key, receipt := range want {
		// Beside annexed fields, a put may rest on a removal of one that it has written since: see [share].
		var step int
		if _, err := fmt.Sscanf(key, "the receipt of step %d", &step); err != nil || !served {
			continue
		}
		if a := cached[steps[step].key].Annex; a != nil && coversAll(got[key][0].CausalContext, receipt[0].CausalContext) {
			for _, share := range a.shares {
				receipt[0].CausalContext = joinContexts(receipt[0].CausalContext, share.emptiedBy)
				got[key][0].CausalContext = joinContexts(got[key][0].CausalContext, share.emptiedBy)
			}
		}
	}
	if served && got.unlike(want)+want.unlike(got) != "" {
		for _, step := range steps {
			s.traceCache(r, step.key, cached[step.key])
		}
		s.t.Fatalf("a write to the abridged documents made\n%s\nand to the whole ones\n%s", got.unlike(want), want.unlike(got))
	}
	return served
}

// The claims of a dead document may be left out. But they say which of its values a later claim need not rest on.
func TestADocumentThatComesBackHasItsClaimsAgain(t *testing.T) {
	for how, endAndRevive := range map[string]func(s *swarm, here, other *replica){
		"a release falls": func(s *swarm, here, other *replica) {
			s.mustClaim(other, Patch, `{"f":1}`)
			s.mustClaim(here, Delete, "")
		},
		"a clearing proves void": func(s *swarm, here, other *replica) {
			s.batch(other, s.edit("k", Patch, `{"f":1}`, true, 500_000))
			s.now += 60_000
			s.must(here, Put, `{}`)
		},
	} {
		t.Run(how, func(t *testing.T) {
			s := newSwarm(t, 1, 2)
			other, here, cached := s.replicas[0], s.replicas[1], &cachedDoc{}
			s.batch(other, s.edit("k", Put, `{}`, true, 50_000))
			for i := range 6 { // to set a deadline is to claim every field
				s.batch(other, s.edit("k", Patch, fmt.Sprintf(`{"f%d":1}`, i), true, 50_000))
				s.mustClaim(other, Patch, `{"g":1}`)
			}
			s.sync(other, here)
			endAndRevive(s, here, other)
			s.checkReads(here, "k", cached)
			s.sync(other, here)
			s.checkReads(here, "k", cached)
			s.checkWrite(here, map[string]*cachedDoc{"k": cached}, true, s.edit("k", Patch, `{"f0":2}`, true, 0))
		})
	}
}

func TestAValueFromBeforeAClockWentBackIsNotLeftOut(t *testing.T) {
	s := newSwarm(t, 1, 2)
	other, here, cached := s.replicas[0], s.replicas[1], &cachedDoc{}
	s.mustClaim(other, Put, `{}`)
	for i, skew := range []int64{60_000, 0, 0, 0, 0} {
		other.skew = skew
		s.mustClaim(other, Patch, fmt.Sprintf(`{"f":%d}`, i))
		s.mustClaim(other, Patch, `{"g":1}`) // or they would all be one transaction
	}
	s.sync(other, here)
	s.checkReads(here, "k", cached)
	s.checkWrite(here, map[string]*cachedDoc{"k": cached}, false, s.edit("k", Patch, `{"f":9}`, false, 0))
}

// playBursts has depots write in long bursts, and now and then meet. If it is rough, their clocks step, any
// edit may set a deadline, and a batch may edit a key twice. It counts the writes to abridged documents, and those that these served.
func playBursts(t *testing.T, seed uint64, rough bool) (abridged, served int) {
	s := newSwarm(t, seed, 3)
	s.keys = []string{"k", "l"}
	caches, compacted := map[*replica]map[string]*cachedDoc{}, map[*replica]map[string]*cachedDoc{}
	for _, r := range s.replicas {
		caches[r] = map[string]*cachedDoc{"k": {}, "l": {}}
		compacted[r] = map[string]*cachedDoc{"k": {compacts: true}, "l": {compacts: true}}
		r.skew = int64(s.rng.IntN(3)) * 2500
	}
	r := s.replicas[0]
	for range 150 {
		if s.rng.IntN(15) == 0 {
			r = s.anyone()
		}
		if rough && s.rng.IntN(25) == 0 {
			r.skew = int64(s.rng.IntN(9)-4) * 12_000
		}
		for _, key := range s.keys {
			s.checkReads(r, key, caches[r][key], compacted[r][key])
		}
		state := r.state()
		if rough { // an entry is settled by what its depot's clock will say
			state.At(s.now + 1000 + r.skew)
		}
		switch dice, held := s.rng.IntN(100), state.Quarantine(); {
		case dice < 80:
			claims, steps := s.busyWrite(r, seed, rough)
			ok := s.checkWrite(r, caches[r], claims, steps...)
			if !caches[r][steps[0].key].IsWhole() {
				if abridged++; ok {
					served++
				}
			}
			_, _ = s.run(r, claims, steps...) // an increment may be refused
		case dice < 82 && len(held) > 0:
			s.settle(r, "k", &held[s.rng.IntN(len(held))], dice%2 == 0)
		case dice < 90:
			s.sync(s.anyone(), r)
		case dice < 98:
			s.send(s.anyone(), r, s.anyone().writer, false)
		case dice < 99 && r.epoch == s.newest:
			s.compact(r)
		default:
			s.catchUp(r)
		}
	}
	return abridged, served
}

// dropIdleNames takes out the two kinds of name that a write to a whole document may have besides.
// A value may name what a Removal of the same write names too, or an earlier plain one of its writer, which no replica that has the value lacks.
// And a Touch may spare an earlier
// Touch or Expiry that was left out, which holds no value and has been followed by others.
func (d docs) dropIdleNames(r *replica, cached map[string]*cachedDoc) {
	for key, entries := range d {
		for i := range entries {
			e := &entries[i]
			isRemoved := func(named clock.Dot) bool {
				removes := func(r Entry) bool {
					return r.Kind == Removal && CompareField(&r, e) == 0 && covers(r.CausalContext, named)
				}
				removedBefore := func(r Entry) bool { return r.Writer == e.Writer && !r.Guarded && !isSparing(&r) && removes(r) }
				return slices.ContainsFunc(entries, removes) || slices.ContainsFunc(r.entries(key), removedBefore)
			}
			if e.Kind.class() == Value {
				e.CausalContext = append([]clock.Dot{}, slices.DeleteFunc(slices.Clone(e.CausalContext), isRemoved)...)
			} else if t := lifetimeOf(e); e.Kind == Touch && e.hasLifetime() {
				t.spared = slices.DeleteFunc(t.spared, func(spared clock.Dot) bool {
					isIt := func(held Entry) bool {
						return held.Dot() == spared && held.Kind.isContent() && held.Kind.class() != Value
					}
					return !slices.ContainsFunc(cached[key].entries, isIt) && !r.stateOf(key).hasLiveValue(e.Incarnation, spared)
				})
				e.Value = t.encode()
			}
		}
	}
}

func (s *State) hasLiveValue(incarnation, change clock.Dot) bool {
	for i, e := range s.entries {
		if e.Incarnation == incarnation && e.Dot() == change && e.Kind.class() == Value && s.isLive(i) {
			return true
		}
	}
	return false
}

// unlike describes the entries that the others lack.
func (d docs) unlike(others docs) (text string) {
	for key, entries := range d {
		for _, e := range entries {
			if slices.ContainsFunc(others[key], func(o Entry) bool { return reflect.DeepEqual(o, e) }) {
				continue
			}
			if rec, _ := recordOf(&e); e.Kind == Record {
				text += fmt.Sprintf("record %+v; ", rec)
			} else {
				text += fmt.Sprintf("%s of %s %v %s at %d %s %v; ", kindNames[e.Kind], key, e.Incarnation, e.Path.Pointer(), e.Time, detailOf(&e), e.CausalContext)
			}
		}
	}
	return strings.ReplaceAll(text, "000000000000000", "")
}

func detailOf(e *Entry) string {
	switch {
	case e.hasLifetime():
		return fmt.Sprintf("%+v", lifetimeOf(e))
	case e.Kind == End:
		return fmt.Sprintf("%+v", endingOf(e))
	case e.Kind == Claim:
		totals, version := restedOnBy(e)
		return fmt.Sprint(holderOf(e).incarnation, totals, version)
	case e.Kind >= Reset:
		return fmt.Sprintf("%+v", sightingOf(e))
	}
	return fmt.Sprintf("%q", e.Value)
}

// traceCache prints a whole document, and marks what a cache has of it.
func (s *swarm) traceCache(r *replica, key string, c *cachedDoc) {
	if !*tracing {
		return
	}
	whole, text := r.stateOf(key), fmt.Sprintf("%s at %d, which relies on %v; + is kept, and * stands in:", key, r.writer, c.relies)
	for i, e := range whole.entries {
		mark := " "
		if at, kept := findSlot(c.entries, &e); kept {
			mark = string("+*"[trait(c.entries[at].StandsIn)])
		}
		text += fmt.Sprintf("\n%s %v %s %s by %v tag %d at %d %s %v %+v", mark, e.Incarnation, e.Path.Pointer(), kindNames[e.Kind], e.Dot(), e.Tag, e.Time, detailOf(&e), e.CausalContext, whole.status[i])
	}
	s.t.Log(strings.ReplaceAll(text, "000000000000000", ""))
}
