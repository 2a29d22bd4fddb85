package store_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

var siftHistories = flag.Uint64("sift-histories", 100, "how many random histories with sifts to play")

// A sift must mean just what a Removal of each value would. So every depot here has a control,
// which is given the same changes one by one, with those Removals in place of each sift.
// The two must answer alike at every step, and fold the same snapshots.
func TestASiftMeansWhatRemovalsWould(t *testing.T) {
	var met siftCases
	for seed := range *siftHistories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSifts(t, seed, &met) })
	}
	if met.sifts == 0 || met.inCut == 0 || met.foldedFromCut == 0 || met.ingested == 0 {
		t.Errorf("some case was never met: %+v", met)
	}
	t.Logf("%+v", met)
}

type siftCases struct{ sifts, inCut, foldedFromCut, ingested int }

type siftSwarm struct {
	t      *testing.T
	rng    *rand.Rand
	met    *siftCases
	depots []*paired
	// made and forControls are each writer's changes, as they were made and with no sifts.
	made, forControls map[clock.WriterID][]crdt.Span
	newest            *depot // a control that is on the newest epoch
	values            int
	now               time.Time
}

type paired struct {
	*depot
	control *depot
	listed  []store.Superseded
}

var siftKeys = []string{"a", "b", "c"}

func newSiftSwarm(t *testing.T, seed uint64, met *siftCases) *siftSwarm {
	s := &siftSwarm{t: t, rng: rand.New(rand.NewPCG(seed, 0)), met: met, made: map[clock.WriterID][]crdt.Span{}, forControls: map[clock.WriterID][]crdt.Span{}}
	s.now = time.UnixMilli(1e6)
	wall := func() time.Time { return s.now }
	for i := range clock.WriterID(3) {
		d := new(paired)
		d.depot = newDepot(t, seed, func(c *store.Config) {
			c.Name, c.Writer, c.Wall = fmt.Sprint("depot ", i), 1000*(i+1), wall
			c.Overlay = overlay.Options{MergeTables: 2, ChainRows: 2 + s.rng.IntN(9), PieceBytes: 256 << s.rng.IntN(8)}
			c.Superseded = func(list []store.Superseded) error {
				d.listed = append(d.listed, list...)
				return nil
			}
		})
		d.control = newDepot(t, seed, func(c *store.Config) { c.Writer, c.Wall = 1000*(i+11), wall })
		s.depots = append(s.depots, d)
	}
	s.newest = newDepot(t, seed)
	for _, d := range s.depots {
		s.rejoin(d) // each began a swarm of its own
	}
	return s
}

func (s *siftSwarm) patch(d *paired, key, body string) {
	s.now = s.now.Add(time.Second)
	_, err := d.Write([]api.Edit{{Op: api.Patch, Key: key, Doc: []byte(body)}}, "")
	noError(s.t, err)
	s.record(d, nil)
	s.compare(d)
}

// hear gives a depot all of another's own changes so far.
func (s *siftSwarm) hear(to, from *paired) {
	noError(s.t, to.Apply(s.made[from.Writer()]))
	s.compare(to)
}

func TestASiftReachesAValueThatAnEpochTookWithoutIt(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	away, fellow, home := s.depots[0], s.depots[1], s.depots[2]
	s.patch(away, "a", `{"f":"beaten"}`)
	s.patch(home, "a", `{"f":"winner"}`)
	s.compact(home)
	s.rejoin(away)
	s.rejoin(fellow)
	s.hear(fellow, away)
	s.sift(away)
	s.compare(away)

	// The snapshot then shows the value, in a document that has no conflict and no later change.
	s.patch(home, "a", `{"f":null}`)
	s.hear(fellow, home)
	s.compact(fellow)
	s.rejoin(away)
	noError(t, errors.Join(away.Checkpoint(t.Context()), away.Merge(t.Context())))
	for range 2 {
		s.compare(away)
		if got := s.answers(away.depot).docs["a"].Doc; string(got) != `{}` {
			t.Errorf("it shows %s", got)
		}
		s.compact(away)
	}
}

func TestASiftedBacklogTravelsAsOneRun(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	away, home := s.depots[0], s.depots[1]
	away.cfg.Overlay = overlay.Options{PieceBytes: 256, MergeTables: 100}
	away.crash()
	for _, d := range []*paired{away, home} {
		for field := range 20 {
			s.patch(d, "a", fmt.Sprintf(`{"%d":"written by %s"}`, field, d.cfg.Name))
			noError(t, d.Checkpoint(t.Context()))
		}
	}
	s.compact(home)
	s.rejoin(away)
	noError(t, away.Sift(t.Context(), 1000)) // its values are shorter than that, but it would need several runs
	runs, err := away.Runs(t.Context(), []clock.Dot{{Writer: away.Writer()}})
	noError(t, err)
	if run := runs[0]; run.To != away.Seq(run.Writer) || strings.Contains(run.Rows, "written by") {
		t.Errorf("the first run ends at change %d, and has %q", run.To, run.Rows)
	}
}

func playSifts(t *testing.T, seed uint64, met *siftCases) {
	s := newSiftSwarm(t, seed, met)
	for range 150 {
		s.now = s.now.Add(time.Duration(s.rng.IntN(12)-2) * time.Millisecond)
		d, other := s.depots[s.rng.IntN(3)], s.depots[s.rng.IntN(3)]
		switch n := s.rng.IntN(100); {
		case n < 50:
			s.write(d)
		case n < 58:
			s.stream(d, other)
		case n < 65:
			s.backfill(d, other)
		case n < 72:
			s.compact(d)
		case n < 90:
			s.rejoin(d)
			if n < 84 {
				s.sift(d)
			}
		case n < 98:
			noError(t, errors.Join(d.Checkpoint(t.Context()), d.Merge(t.Context())))
		default:
			noError(t, d.Sync())
			d.crash()
		}
		s.record(d, nil)
		s.compare(d)
	}
}

func (s *siftSwarm) write(d *paired) {
	s.values++
	value := fmt.Sprintf(`"value %d, which is long enough to be worth a sift"`, s.values)
	// No two values are equal, even after increments, so all that are withdrawn are also listed.
	bodies := []string{`{"f":V}`, `{"f":V}`, `{"f":V}`, `{"g":V}`, `{"f":V,"g":V}`, `{"f":null}`, `{"f":{"h":V}}`, `{"g":N}`}
	body := strings.NewReplacer("V", value, "N", fmt.Sprint(1000*s.values)).Replace(bodies[s.rng.IntN(len(bodies))])
	edit := api.Edit{Op: api.Patch, Key: siftKeys[s.rng.IntN(len(siftKeys))], Doc: []byte(body)}
	switch s.rng.IntN(25) {
	case 0:
		edit.Op, edit.Doc = api.Delete, nil
	case 1, 2:
		edit.Op, edit.Doc = api.Increment, []byte(`{"g":1}`)
	case 3, 4, 5:
		edit.IfMatch = api.Condition(s.answers(d.depot).docs[edit.Key].Version)
	}
	if _, err := d.Write([]api.Edit{edit}, ""); api.CodeOf(err) != api.CodeNotACounter {
		noError(s.t, err)
	}
}

// record notes a depot's new changes. Controls get other rows in their place, if any are given.
func (s *siftSwarm) record(d *paired, forControls []byte) {
	for _, span := range d.TakeOwn() {
		s.made[span.Writer] = append(s.made[span.Writer], span)
		if strings.Contains(span.Rows, crdt.SiftPrefix) {
			span.Rows = string(forControls)
			s.met.sifts++
		}
		s.forControls[span.Writer] = append(s.forControls[span.Writer], span)
	}
}

func (s *siftSwarm) sift(d *paired) {
	before, err := d.View()
	noError(s.t, err)
	defer before.Close()
	d.listed = nil
	noError(s.t, d.Sift(s.t.Context(), 0))

	by := crdt.Author{Dot: clock.Dot{Writer: d.Writer(), Seq: d.Seq(d.Writer())}}
	var rows []byte
	for _, listed := range d.listed {
		entries, err := before.Entries(listed.Key)
		noError(s.t, err)
		value := entries[slices.IndexFunc(entries, func(e crdt.Entry) bool {
			return e.Dot() == listed.Change && e.Path == listed.Path && e.Kind == crdt.Value
		})]
		removals, _ := crdt.Resolve(entries, before).Withdraw(func(w clock.WriterID) bool { return w == by.Writer }, by)
		rows = crdt.AppendRow(rows, listed.Key, &removals[slices.IndexFunc(removals, func(e crdt.Entry) bool { return crdt.CompareField(&e, &value) == 0 })])
	}
	s.record(d, rows)
}

func inStep(a, b *paired) bool {
	one, _ := a.Epoch()
	other, _ := b.Epoch()
	return one == other
}

// stream gives a depot some of another's changes as they were made, which may stop short of a sift.
func (s *siftSwarm) stream(to, from *paired) {
	if !inStep(to, from) {
		return
	}
	for _, d := range from.Clock().Dots() {
		if held := to.Seq(d.Writer); held < d.Seq {
			d.Seq -= clock.Seq(s.rng.IntN(2))
			noError(s.t, to.Apply(between(s.made[d.Writer], held, d.Seq)))
		}
	}
}

func between(spans []crdt.Span, after, upto clock.Seq) []crdt.Span {
	return slices.DeleteFunc(slices.Clone(spans), func(s crdt.Span) bool { return s.To <= after || s.To > upto })
}

func (s *siftSwarm) backfill(to, from *paired) {
	if !inStep(to, from) {
		return
	}
	var after []clock.Dot
	for _, d := range from.Clock().Dots() {
		after = append(after, clock.Dot{Writer: d.Writer, Seq: to.Seq(d.Writer)})
	}
	runs, err := from.Runs(s.t.Context(), after)
	noError(s.t, err)
	if s.rng.IntN(2) == 0 { // those that become a table are then held already
		var packed []string
		snap := from.Snapshot()
		defer snap.Close()
		for i, run := range runs {
			packed = append(packed, mustPack(s.t, run))
			keys := snap.Keys(s.t.Context())
			if abridged, _, _ := codec.Abridge(run, keys); codec.IsInPlace(string(abridged)) && run.To%3 > 0 {
				packed[i], err = codec.Expand(string(abridged), keys)
				noError(s.t, err)
			}
		}
		taken, err := to.Ingest(s.t.Context(), packed, 0)
		noError(s.t, err)
		s.met.ingested += len(taken)
	}
	noError(s.t, to.Apply(runs))
}

func (s *siftSwarm) compact(d *paired) {
	parent, _ := d.Epoch()
	if newest, _ := s.newest.Epoch(); parent != newest {
		return
	}
	v, err := d.View()
	noError(s.t, err)
	s.met.foldedFromCut += len(v.Overlay.SiftsInCut())
	v.Close()
	noError(s.t, errors.Join(d.compact(), d.control.compact()))
	s.newest = d.control
	if got, _ := d.Epoch(); got != epochOf(d.control) {
		s.t.Fatalf("%s folds %s, and its control %s", d.cfg.Name, got, epochOf(d.control))
	}
}

func epochOf(d *depot) epoch.ID {
	id, _ := d.Epoch()
	return id
}

func (s *siftSwarm) rejoin(d *paired) {
	if epochOf(d.depot) == epochOf(s.newest) {
		return
	}
	newest := s.newest.Snapshot()
	defer newest.Close()
	d.fetch(newest)
	d.control.fetch(newest)
}

// fetch swaps to a copy of another depot's snapshot.
func (d *depot) fetch(from *snapshot.Snapshot) {
	ctx := d.t.Context()
	b, err := d.Shelf().Build(ctx, from.Manifest(), nil)
	noError(d.t, err)
	defer b.Close()
	for _, rng := range b.Missing() {
		difference, err := from.Difference(ctx, rng, 0)
		noError(d.t, errors.Join(err, b.Apply(ctx, rng, 0, difference)))
	}
	snap, err := b.Finish(ctx)
	noError(d.t, err)
	noError(d.t, d.Adopt(snap))
	d.Swap(snap)
}

type siftAnswers struct {
	docs             map[string]api.Doc
	page, conflicted []api.Doc
	digest           crdt.Digest
}

func (s *siftSwarm) answers(d *depot) siftAnswers {
	v, err := d.View()
	noError(s.t, err)
	defer v.Close()
	s.met.inCut += len(v.Overlay.SiftsInCut())
	a := siftAnswers{docs: map[string]api.Doc{}, page: s.page(v, (*view.View).Scan), conflicted: s.page(v, (*view.View).Conflicts)}
	for _, key := range siftKeys {
		a.docs[key], err = v.Get(key)
		noError(s.t, err)
		if fed, err := v.Reader(nil).JSON(key); string(fed) != string(a.docs[key].Doc) {
			s.t.Fatalf("a feed at %s has %s for %s, and a read %s: %v", d.cfg.Name, fed, key, a.docs[key].Doc, err)
		}
	}
	a.digest, err = v.Digest(s.t.Context())
	noError(s.t, err)
	return a
}

func (s *siftSwarm) page(v *view.View, list func(*view.View, context.Context, api.Query) (api.Page, error)) []api.Doc {
	page, err := list(v, s.t.Context(), api.Query{Limit: 10})
	noError(s.t, err)
	return page.Docs
}

func (s *siftSwarm) compare(d *paired) {
	for _, last := range d.Clock().Dots() {
		noError(s.t, d.control.Apply(between(s.forControls[last.Writer], d.control.Seq(last.Writer), last.Seq)))
	}
	if got, want := s.answers(d.depot), s.answers(d.control); !reflect.DeepEqual(got, want) {
		s.t.Fatalf("%s answers\n%s\nand its control\n%s", d.cfg.Name, got, want)
	}
}

func (a siftAnswers) String() string {
	text, _ := json.Marshal([]any{a.docs, a.page, a.conflicted, a.digest}) // they came from JSON
	return string(text)
}

func (s *siftSwarm) claim(d *paired, edit api.Edit) {
	s.now = s.now.Add(time.Second)
	edit.IfMatch = api.Condition(s.answers(d.depot).docs[edit.Key].Version)
	_, err := d.Write([]api.Edit{edit}, "")
	noError(s.t, err)
	s.record(d, nil)
}

// A second claim writes over the first one's value. An epoch then makes only the first final.
func TestASiftLeavesTheFirstPartOfAnExtendedClaim(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	away, fellow, home := s.depots[0], s.depots[1], s.depots[2]
	s.claim(away, api.Edit{Op: api.Patch, Key: "a", Doc: []byte(`{"f":"final"}`)})
	s.hear(fellow, away)
	s.claim(away, api.Edit{Op: api.Patch, Key: "a", Doc: []byte(`{"f":"will lose"}`)})
	s.patch(away, "b", `{"f":"beaten, and long enough to be worth a sift"}`)
	s.patch(home, "b", `{"f":"winner"}`)
	s.compact(home)
	s.rejoin(away)
	s.sift(away)

	s.rejoin(fellow)
	s.compact(fellow)
	s.rejoin(away)
	if s.compare(away); s.met.sifts == 0 {
		t.Fatal("no sift was made")
	}
	v, err := away.View()
	noError(t, err)
	defer v.Close()
	entries, err := v.Entries("a")
	noError(t, err)
	if slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.Kind == crdt.Removal }) {
		t.Errorf("the sift took the final value out of %+v", entries)
	}
}

// A long value stays on disk until it is needed, and its rival here has another path.
func TestALongValueThatAnObjectHasBeatenIsListedWhole(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	loser, winner := s.depots[0], s.depots[1]
	long := `"` + strings.Repeat("long ", 1000) + `"`
	s.patch(winner, "a", `{"f":{"g":1}}`)
	s.hear(loser, winner)
	s.patch(loser, "a", `{"e":1,"f":`+long+`}`)
	s.patch(winner, "a", `{"e":2,"f":{"h":2}}`)
	s.hear(loser, winner)
	s.compact(loser)
	_, err := loser.WithdrawBeaten(t.Context(), "", 100)
	noError(t, err)
	if len(loser.listed) != 2 || loser.listed[1].Value != long {
		t.Errorf("it listed %.40v", loser.listed)
	}
}

// Another depot may have confirmed such a value, and a sift does not wait for the list to be copied.
func TestASiftLeavesValuesThatHaveBeenSent(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	away, home := s.depots[0], s.depots[1]
	s.patch(away, "a", `{"f":"sent"}`)
	sent := clock.Dot{Writer: away.Writer(), Seq: away.Seq(away.Writer())}
	away.NoteSent(sent)
	s.patch(away, "b", `{"f":"at home"}`)
	s.patch(home, "a", `{"f":"winner"}`)
	s.patch(home, "b", `{"f":"winner"}`)
	s.compact(home)
	s.rejoin(away)
	noError(t, away.Sift(t.Context(), 0))
	if docs := s.answers(away.depot).docs; len(docs["a"].Conflicts) != 1 || len(docs["b"].Conflicts) != 0 {
		t.Errorf("the value that was sent leaves the conflicts %v, and the other %v", docs["a"].Conflicts, docs["b"].Conflicts)
	}
	if later := (clock.Dot{Writer: sent.Writer, Seq: sent.Seq + 3}); !away.MayHaveSifted(clock.Dot{Writer: sent.Writer, Seq: sent.Seq + 1}) || away.MayHaveSifted(later) {
		t.Error("the store is wrong about which changes a sift has reached")
	}
}

// The later value took the earlier one's slot, and was all that replaced it. A run leaves the later one out.
func TestASiftDoesNotBringBackASentValueThatWasWrittenOver(t *testing.T) {
	s := newSiftSwarm(t, 1, new(siftCases))
	away, fellow, home := s.depots[0], s.depots[1], s.depots[2]
	s.patch(home, "a", `{"e":1}`)
	s.hear(away, home)
	s.hear(fellow, home)
	s.patch(away, "a", `{"f":"written over"}`)
	away.NoteSent(clock.Dot{Writer: away.Writer(), Seq: away.Seq(away.Writer())})
	s.hear(fellow, away)
	s.patch(away, "a", `{"f":"beaten"}`)
	s.patch(home, "a", `{"f":"winner"}`)
	s.compact(home)
	s.rejoin(away)
	s.rejoin(fellow)
	s.sift(away)
	if len(away.listed) != 1 {
		t.Fatalf("the sift listed %v", away.listed)
	}
	s.backfill(fellow, away)
	s.patch(home, "a", `{"f":null}`)
	noError(t, fellow.Apply(s.made[home.Writer()]))
	if got := s.answers(fellow.depot).docs["a"].Doc; string(got) != `{"e":1}` {
		t.Errorf("it shows %s", got)
	}
	s.compare(fellow)
}
