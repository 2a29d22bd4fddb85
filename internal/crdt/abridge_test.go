package crdt

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// cachedDoc is a document as a node's cache would keep it, if it abridged at every step.
type cachedDoc struct {
	Abridgement
	entries []Entry
	epoch   *testEpoch
	at      clock.Vector
}

func (c *cachedDoc) update(r *replica, key string) {
	news := slices.DeleteFunc(slices.Clone(r.overlay[key]), func(e Entry) bool { return c.at.Covers(e.Dot()) })
	if c.epoch != r.epoch || !c.Holds(key, r.verdicts) || c.Disturbs(c.entries, news, c.at) {
		*c, news = cachedDoc{entries: r.entries(key), epoch: r.epoch}, nil
	}
	c.entries, c.at = Join(nil, c.entries, news), r.clock.Clone()
	if kept, now := Resolve(c.entries, r).Abridge(c.Abridgement, r.verdicts); kept != nil {
		c.entries, c.Abridgement = kept, now
	}
}

// readOf is what a read of a document gives.
func readOf(s *State) string {
	text := fmt.Sprintf("%s %x %v %d %v %v %v", s.JSON(), s.Version(), s.Exists(), s.Expires(), s.Conflicts(), s.Exists() && s.MayBeFinal(), s.Size())
	s.FirstQuarantined(1000, func(h *Held) { text += fmt.Sprint(" ", h.Incarnation, h.Writer) })
	return text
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
			state, by := Resolve(Join(nil, c.entries, made[step.key]), staged).At(by.Time), by
			by.Seq += clock.Seq(i)
			entries, _ := step.make(change, state, by) // if it is refused, so is the other
			if state.NeedsWhole() || change.NeedsWhole() || c.Disturbs(c.entries, entries, r) {
				return nil, false
			}
			made.join(docs{step.key: entries})
		}
	}
	for _, doc := range change.Finish() {
		made.join(docs{doc.Key: doc.Entries})
	}
	return made, true
}

// busyWrite edits one or two keys, and mostly the same few fields.
func (s *swarm) busyWrite(r *replica, mood uint64) (claims bool, steps []step) {
	for _, k := range s.rng.Perm(len(s.keys))[:1+s.rng.IntN(2)] {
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
		if mood%7 < 2 && op != Delete && s.rng.IntN(3) == 0 {
			ttl = []int64{3000, 40_000, 200_000}[s.rng.IntN(3)]
		}
		if op == Delete && claim && !r.stateOf(s.keys[k]).At(s.now).Exists() {
			op, body = Put, `{}`
		}
		claims, steps = claims || claim, append(steps, s.edit(s.keys[k], op, body, claim, ttl))
	}
	return claims, steps
}

// TestAnAbridgedDocumentReadsAndWritesAsTheWholeOneDoes has depots write in long bursts, and now and then meet.
func TestAnAbridgedDocumentReadsAndWritesAsTheWholeOneDoes(t *testing.T) {
	abridged, served := 0, 0
	seeds(t, 35, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 3)
		s.keys = []string{"k", "l"}
		caches := map[*replica]map[string]*cachedDoc{}
		for _, r := range s.replicas {
			caches[r] = map[string]*cachedDoc{"k": {}, "l": {}}
			r.skew = int64(s.rng.IntN(3)) * 2500
		}
		r := s.replicas[0]
		for range 150 {
			if s.rng.IntN(15) == 0 {
				r = s.anyone()
			}
			for _, key := range s.keys {
				c := caches[r][key]
				c.update(r, key)
				for _, now := range []int64{s.now, s.now + 50_000, s.now + 500_000} {
					short := Resolve(c.entries, r).At(now)
					if got, want := readOf(short), readOf(r.stateOf(key).At(now)); got != want && !short.NeedsWhole() {
						t.Fatalf("abridged, %s reads as\n%s\nand whole as\n%s", key, got, want)
					}
				}
			}
			switch dice, held := s.rng.IntN(100), r.state().Quarantine(); {
			case dice < 80:
				claims, steps := s.busyWrite(r, seed)
				by := s.author(r)
				got, ok := s.rehearse(r, by, claims, steps, caches[r])
				want, _ := s.rehearse(r, by, claims, steps, nil)
				got.dropIdleNames(caches[r])
				want.dropIdleNames(caches[r])
				if ok && got.unlike(want)+want.unlike(got) != "" {
					t.Fatalf("a write to the abridged documents made\n%s\nand to the whole ones\n%s", got.unlike(want), want.unlike(got))
				}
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
	})
	if !t.Failed() && (abridged < 500 || served < abridged/2) {
		t.Errorf("%d writes were to abridged documents, and %d of those did not need them whole", abridged, served)
	}
}

// dropIdleNames takes out the two kinds of name that a write to a whole document may have besides.
// A value may name what a Removal of the same write names too. And a Touch may spare an earlier
// Touch or Expiry that was left out, which holds no value and has been followed by others.
func (d docs) dropIdleNames(cached map[string]*cachedDoc) {
	for key, entries := range d {
		for i := range entries {
			e := &entries[i]
			isRemoved := func(named clock.Dot) bool {
				return slices.ContainsFunc(entries, func(r Entry) bool {
					return r.Kind == Removal && CompareField(&r, e) == 0 && covers(r.CausalContext, named)
				})
			}
			if e.Kind.class() == Value {
				e.CausalContext = append([]clock.Dot{}, slices.DeleteFunc(slices.Clone(e.CausalContext), isRemoved)...)
			} else if t := lifetimeOf(e); e.Kind == Touch && e.hasLifetime() {
				t.spared = slices.DeleteFunc(t.spared, func(spared clock.Dot) bool {
					return !slices.ContainsFunc(cached[key].entries, func(held Entry) bool { return held.Dot() == spared && held.Kind.isContent() })
				})
				e.Value = t.encode()
			}
		}
	}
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
				text += fmt.Sprintf("%s of %s %v %s %q %v; ", kindNames[e.Kind], key, e.Incarnation, e.Path.Pointer(), e.Value, e.CausalContext)
			}
		}
	}
	return strings.ReplaceAll(text, "000000000000000", "")
}
