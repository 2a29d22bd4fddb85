package crdt

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// crowdedDoc is a document as a node's cache would keep it, if two entries made a crowd.
type crowdedDoc struct {
	Abridgement
	entries []Entry
	epoch   *testEpoch
	at      clock.Vector
}

func (c *crowdedDoc) update(r *replica) {
	news := slices.DeleteFunc(slices.Clone(r.overlay["k"]), func(e Entry) bool { return c.at.Covers(e.Dot()) })
	if c.epoch != r.epoch {
		*c, news = crowdedDoc{epoch: r.epoch}, r.entries("k")
	}
	if len(news)%3 != 0 {
		news = c.absorb(news)
	}
	c.entries, c.at = slices.Clone(c.Take(c.entries, news, 2)), r.clock.Clone()
	c.Thin(c.entries)
}

// absorb has the tables take the news out of order, among what it has written over, and in memory that is then spoilt.
func (c *crowdedDoc) absorb(news []Entry) (rest []Entry) {
	dealt := inLayers(Doc{Entries: slices.DeleteFunc(slices.Clone(news), func(e Entry) bool { return !fitsATable(&e) })})
	all := slices.Concat(slices.Concat(dealt.Encoded.(layers)...), dealt.Entries, news)
	rand.New(rand.NewPCG(uint64(len(all)), 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	fewest := 0
	if len(c.entries) == 0 {
		fewest = 2
	}
	absorbed, ok := c.Absorb(c.entries, func(yield func(*Entry) bool) {
		for _, e := range all {
			if e.CausalContext = slices.Clone(e.CausalContext); !yield(&e) {
				return
			}
			clear(e.CausalContext)
		}
	}, fewest)
	if !ok {
		return news
	}
	return absorbed.Rest
}

// crowdEdit mostly sets and adds to a few fields, some of them nested. The wilder it is, the more often it does anything else.
func (s *swarm) crowdEdit(wildness int) (edit Edit) {
	op, body, claim := s.randomEdit(true)
	if s.rng.IntN(100) >= wildness {
		op, claim = Patch, false
		switch value := s.rng.IntN(1000); s.rng.IntN(12) {
		case 0, 1, 2:
			op, body = Increment, fmt.Sprintf(`{"c":%d}`, value-100)
		case 3:
			op, body = Increment, `{"b":{"c":1}}`
		case 4, 5:
			body = fmt.Sprintf(`{"b":{"a":%d}}`, value)
		case 6:
			body = fmt.Sprintf(`{"a":%d,"b":{"b":"%d"}}`, value, value)
		case 7:
			body = `{"a":null}`
		default:
			body = fmt.Sprintf(`{"a":%d}`, value)
		}
	}
	edit, err := ParseEdit(op, []byte(body))
	if err != nil {
		s.t.Fatal(err)
	}
	if edit.Claim = claim; op != Delete && s.rng.IntN(500) < wildness {
		edit.TTL = []int64{-1, 20_000, 200_000}[s.rng.IntN(3)]
	}
	return edit
}

// outcomeOf is all that a store takes from an edit of some entries. It is empty if the edit needs more names than they have.
func outcomeOf(r *replica, entries []Entry, a Abridgement, edit Edit, by Author) string {
	change, staged := NewChange(edit.Claim), stagedOutlook{r}
	for {
		before := Resolve(entries, staged).At(by.Time)
		made, err := change.Edit("k", before, edit, by)
		if a.LacksNamesFor(change) {
			return ""
		}
		if err != nil {
			return err.Error()
		}
		if again, _ := change.Revise(staged, func(key string) ([]Entry, error) { return r.entries(key), nil }); again {
			continue
		}
		var restsOn []clock.Dot
		displaced := fmt.Sprintf("%#v", change.Displaced())
		after := Resolve(Join(nil, entries, made), staged).At(by.Time)
		after.RestsOn(&edit, by, func(d clock.Dot) { restsOn = raise(restsOn, d) })
		return fmt.Sprintf("%#v\n%#v\n%s %v", made, change.Finish(), after.JSON(),
			[]any{before.Size(), before.Version(), before.Expires(), before.CheckOverwrite(), after.Size(), after.Version(), restsOn, change.Opened(), displaced})
	}
}

func TestADocumentWithTablesReadsAndWritesAsTheWholeOneDoes(t *testing.T) {
	var tally crowdTally
	seedsInBothFormats(t, 30, func(t *testing.T, seed uint64) { playCrowd(t, seed, 8, &tally) })
	if !t.Failed() && (tally.shortReads < tally.reads/4 || tally.shortEdits < tally.edits/8 || tally.thinned < tally.reads/10) {
		t.Errorf("too few requests were spared any entries: %+v", tally)
	}
}

// With so many, a patch is spared most of the values in the field that it sets.
func TestAPatchAmongManyRivalsNamesWhatItWouldInTheWholeField(t *testing.T) {
	var tally crowdTally
	seedsInBothFormats(t, 10, func(t *testing.T, seed uint64) { playCrowd(t, seed, 20, &tally) })
	if !t.Failed() && tally.fewRivals < tally.edits/20 {
		t.Errorf("too few patches were spared any rivals: %+v", tally)
	}
}

type crowdTally struct{ reads, shortReads, edits, shortEdits, thinned, fewRivals int }

// playCrowd has more depots race than a value can name.
func playCrowd(t *testing.T, seed uint64, depots int, tally *crowdTally) {
	s, wildness := newSwarm(t, seed, depots), []int{0, 2, 8, 30, 100}[seed%5]
	if depots > 8 {
		wildness /= 8
	}
	caches := map[*replica]*crowdedDoc{}
	for _, r := range s.replicas {
		caches[r], r.skew = new(crowdedDoc), int64(s.rng.IntN(3)*int(seed%3))*2500
	}
	if seed%4 != 0 { // or else several create it
		s.must(s.replicas[0], Put, `{"b":{}}`)
		s.heal()
	}
	for range 400 {
		r := s.anyone()
		c := caches[r]
		c.update(r)
		s.checkCrowdedReads(r, c, tally)
		switch dice := s.rng.IntN(100); {
		case dice < 50:
			edit := s.crowdEdit(wildness)
			s.checkCrowdedEdit(r, c, edit, tally)
			_, _ = s.run(r, edit.Claim, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) { return c.Edit("k", state, edit, by) }})
		case dice < 52:
			if held := r.state().At(s.now + 1000 + r.skew).Quarantine(); len(held) > 0 && wildness > 2 {
				s.settle(r, "k", &held[s.rng.IntN(len(held))], dice%2 == 0)
			}
		case dice < 55:
			s.withdraw(r, "k")
		case dice < 70:
			s.sync(s.anyone(), r)
		case dice < 92:
			s.send(s.anyone(), r, s.anyone().writer, false)
		case dice < 93 && r.epoch == s.newest:
			s.compact(r)
		default:
			s.catchUp(r)
		}
	}
}

func (s *swarm) checkCrowdedReads(r *replica, c *crowdedDoc, tally *crowdTally) {
	whole, thinned := r.entries("k"), r.entries("k")
	new(Abridgement).Thin(thinned)
	all := c.All(c.entries)
	if len(all)+len(thinned) > 0 && !reflect.DeepEqual(all, thinned) {
		s.t.Fatalf("the tables give back\n%+v\nand not\n%+v", all, thinned)
	}
	if !reflect.DeepEqual(whole, thinned) {
		if tally.thinned++; !c.thinned {
			s.t.Fatal("names have been left out unnoticed")
		}
	}
	for _, now := range []int64{s.now + r.skew, s.now + 50_000} {
		few := c.ForRead(new([]Entry), c.entries, r, now)
		if got, want := clientsReadOf(Resolve(few, r).At(now)), clientsReadOf(Resolve(whole, r).At(now)); got != want {
			s.t.Fatalf("with tables, it reads as\n%s\nand whole as\n%s", got, want)
		}
		if tally.reads++; len(few) < len(all) {
			tally.shortReads++
		}
	}
}

func clientsReadOf(s *State) string {
	return fmt.Sprint(readOf(s), s.Gone(), s.HasConflicts(), s.Waiting(s.outlook))
}

func (s *swarm) checkCrowdedEdit(r *replica, c *crowdedDoc, edit Edit, tally *crowdTally) {
	by := s.author(r)
	by.Leaf, by.Partial = r.writer <= 2, r.writer == 1
	few := c.ForEdit(new([]Entry), c.entries, stagedOutlook{r}, &edit, by)
	got, want := outcomeOf(r, few, c.Abridgement, edit, by), outcomeOf(r, r.entries("k"), Abridgement{}, edit, by)
	if got != "" && got != want {
		s.t.Fatalf("with tables, %+v gives\n%s\nand whole\n%s", edit, got, want)
	}
	if tally.edits++; got != "" && len(few) < len(c.All(c.entries)) {
		tally.shortEdits++
	}
	isSet := func(e Entry) bool { return e.Path.isField() && givesAValue(edit.fields, "", e.Path) }
	if count := func(entries []Entry) int { return len(slices.DeleteFunc(slices.Clone(entries), isSet)) - len(entries) }; count(few) != count(c.All(c.entries)) {
		tally.fewRivals++
	}
}

func TestAFieldOfMoreWritersThanCanBeNumberedStaysAmongTheEntries(t *testing.T) {
	entries := make([]Entry, 70_000)
	for i := range entries {
		entries[i] = Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: Path("").Member("f"), Kind: Value, Writer: clock.WriterID(i + 1), Seq: 1, Value: "0"}
	}
	var a Abridgement
	rest := a.Take(nil, entries[:60_000], 2)
	if len(rest) > 0 {
		t.Fatalf("%d entries were left out of the table", len(rest))
	}
	if rest = a.Take(rest, entries[60_000:], 2); a.Tables() > 0 || !reflect.DeepEqual(rest, entries) {
		t.Errorf("there are %d tables and %d entries", a.Tables(), len(rest))
	}
}

// Some replicas have pruned such a value, so the others must not go by its names either.
func TestAValueThatItsWriterHasRemovedReplacesNothingInATable(t *testing.T) {
	created, f := clock.Dot{Writer: 9, Seq: 1}, Path("").Member("f")
	whole := []Entry{
		{Incarnation: created, Kind: Create, Writer: 9, Seq: 1},
		{Incarnation: created, Path: f, Kind: Value, Writer: 1, Seq: 1, Value: "1"},
		{Incarnation: created, Path: f, Kind: Value, Writer: 2, Seq: 1, Value: "2", CausalContext: []clock.Dot{{Writer: 1, Seq: 1}}},
		{Incarnation: created, Path: f, Kind: Removal, Writer: 2, Seq: 2, CausalContext: []clock.Dot{{Writer: 2, Seq: 1}}},
	}
	var a Abridgement
	rest, outlook := a.Take(nil, whole, 2), Committed{9: 1}
	got, want := Resolve(a.ForRead(new([]Entry), rest, outlook, 1), outlook).JSON(), Resolve(whole, outlook).JSON()
	if a.Tables() != 1 || string(got) != `{"f":1}` || string(want) != `{"f":1}` {
		t.Errorf("with %d tables it reads as %s, and whole as %s", a.Tables(), got, want)
	}
}
