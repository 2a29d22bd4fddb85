package zonesim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const stock = "@home/a/stock"

func add(key, doc string) api.Edit { return api.Edit{Op: api.Increment, Key: key, Doc: []byte(doc)} }

func (d *depot) expectListed(want ...string) {
	d.s.t.Helper()
	page, err := d.r.Front().Quarantine(ctx, api.Query{Limit: api.MaxPageLimit})
	d.s.must(err)
	var listed []string
	for _, e := range page.Entries {
		listed = append(listed, strings.TrimSpace(fmt.Sprintf("%s %s %s", e.Node, e.Doc, e.TTL)))
	}
	if !slices.Equal(listed, want) {
		d.s.t.Fatalf("%s quarantines %q, and should %q", d.Name, listed, want)
	}
}

// withLateGrants has both the old home and its successor make some edits. The old one is then gone.
func withLateGrants(t *testing.T, edits ...api.Edit) (s *swarm, successor, witness *depot) {
	s, a, b, _ := opened(t)
	a.expect("", "", put(stock, `{"n":10}`))
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	for _, e := range edits {
		a.expect("", "", e)
		b.expect("", "", e)
	}
	s.Run(3 * time.Second)
	a.stop(true)
	return s, b, s.depots[4]
}

func TestALateGrantIsListedWholeThoughTheSuccessorGrantedTheSame(t *testing.T) {
	s, b, witness := withLateGrants(t, add(stock, `{"n":-1}`), lasting(take(crane, `{"held":true}`), "10m"))
	s.Heal()
	s.converge(s.depots[1:]...)
	for range 2 {
		witness.expectListed(`a {"held":true} `+string(api.TTLOf(600_000)), `b {"n":-1}`)
		witness.shows(stock, `{"n":9}`)
		s.compact(b)
		s.converge(s.depots[1:]...)
	}
	if !b.hasAlarm(api.AlarmForeignWrite) {
		t.Error("the successor has no alarm")
	}
}

func TestALateGrantIsListedThoughTheSuccessorHasWrittenOverItsCopy(t *testing.T) {
	s, b, witness := withLateGrants(t, add(stock, `{"n":-1}`), lasting(take(crane, `{"held":true}`), "10m"))
	s.Heal()
	b.hearLateGrants(witness)
	b.expect("", "", add(stock, `{"n":-1}`), release(crane))
	s.converge(s.depots[1:]...)
	witness.expectListed(`b {"held":true} `+string(api.TTLOf(600_000)), `b {"n":-1}`)
}

func TestALateGrantIsListedAsItWasAskedFor(t *testing.T) {
	const was = `{"by":"Ada","n":10,"o":{"p":1}}`
	for name, c := range map[string]struct {
		late, successors []api.Edit
		want             string
	}{
		"removal and value":  {[]api.Edit{patch(crane, `{"by":null}`), patch(crane, `{"note":1}`)}, nil, `b {"by":null,"note":1}`},
		"removal of the set": {[]api.Edit{patch(crane, `{"by":null}`)}, []api.Edit{patch(crane, `{"by":"Bea"}`)}, `b {"by":null}`},
		"removed object":     {[]api.Edit{patch(crane, `{"o":null}`)}, nil, `b {"o":null}`},
		"replaced object":    {[]api.Edit{patch(crane, `{"by":null,"o":5}`)}, nil, `b {"by":null,"o":5}`},
		"removal undone":     {[]api.Edit{patch(crane, `{"by":null}`), patch(crane, `{"by":"Cy"}`)}, nil, `a {"by":"Cy"}`},
		"increment":          {[]api.Edit{add(crane, `{"n":-1}`)}, []api.Edit{add(crane, `{"n":-5}`)}, `b {"n":-1}`},
		"counter afresh":     {[]api.Edit{patch(crane, `{"n":3}`), add(crane, `{"n":-1}`)}, nil, `b {"n":2}`},
		"booked afresh":      {[]api.Edit{release(crane), put(crane, `{"by":"Bo","n":1,"o":2}`)}, nil, `a {"by":"Bo","n":1,"o":2} never`},
		"confirmation":       {[]api.Edit{lasting(patch(crane, `{"sure":true}`), api.Persist)}, nil, `a {"sure":true} never`},
		"bare confirmation":  {[]api.Edit{lasting(patch(crane, `{}`), api.Persist)}, nil, `a {} never`},
		"put":                {[]api.Edit{put(crane, `{"by":"Cy"}`)}, nil, `b {"by":"Cy","n":null,"o":null} never`},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b, _ := opened(t)
			a.expect("", "", lasting(put(crane, was), "1h"), add(crane, `{"n":7}`))
			s.converge(s.depots...)
			s.takeOverFromAnIsland()
			for _, e := range c.late {
				a.expect("", "", e)
			}
			for _, e := range c.successors {
				b.expect("", "", e)
			}
			s.Run(3 * time.Second)
			a.stop(true)
			s.Heal()
			s.converge(s.depots[1:]...)
			s.depots[4].expectListed(c.want)
			_, err := b.r.Front().Discard(ctx, b.get(crane).Quarantined[0], "")
			s.must(err)
			for range 2 { // each brings on a survey
				s.depots[4].expect("", "", put("news", `{}`))
				s.Run(5 * time.Second)
			}
			b.expectListed()
		})
	}
}

// hearLateGrants hands a depot those that another has.
func (d *depot) hearLateGrants(from *depot) {
	late := from.r.Store().WrittenBy(from.r.Store().Clock(), func(depot string) bool { return depot == "a" }).Dots()
	for i := range late {
		late[i].Seq = d.r.Store().Seq(late[i].Writer)
	}
	runs, err := from.r.Store().Runs(ctx, late)
	d.s.must(err)
	d.s.must(d.r.Feed(runs))
}

func TestLateGrantsThatComeOneByOneAreEachListedOnce(t *testing.T) {
	s, a, b, _ := opened(t)
	a.expect("", "", put(stock, `{"m":1,"n":10}`))
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	for _, e := range []api.Edit{lasting(patch(stock, `{"by":"Ada"}`), "1h"), patch(stock, `{"m":5}`), add(stock, `{"m":1,"n":-1}`), add(stock, `{"n":-2}`)} {
		a.expect("", "", e)
		s.Run(2 * time.Second)
		b.hearLateGrants(s.depots[4])
		s.Run(2 * time.Second)
	}
	b.expectListed(`b {"by":"Ada","m":6,"n":-1} `+string(api.TTLOf(3_600_000)), `b {"n":-2}`)
}

func TestADiscardedLateGrantLeavesNoTrace(t *testing.T) {
	s, b, _ := withLateGrants(t, patch(stock, `{"by":"secret"}`))
	s.Heal()
	s.converge(s.depots[1:]...)
	for _, id := range b.get(stock).Quarantined {
		_, err := b.r.Front().Discard(ctx, id, "")
		s.must(err)
	}
	b.expect("", "", release(stock))
	for range 2 {
		s.converge(s.depots[1:]...)
		s.compact(b)
	}
	s.converge(s.depots[1:]...)
	snap := b.r.Store().Snapshot()
	defer snap.Close()
	c := snap.Cursor()
	for more := c.Seek(""); more; more = c.Seek(c.Key() + "\x00") {
		if entries := fmt.Sprint(c.Entries()); strings.Contains(entries, "secret") || strings.HasPrefix(c.Key(), zone.Notes("a").Grants()) {
			t.Errorf("the epoch has %q: %q", c.Key(), entries)
		}
	}
}

func TestOfTwoTakeOversOnlyTheLosersOwnGrantsAreListed(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(stock, `{"n":10}`))
	s.converge(s.depots...)
	a.stop(true)
	b.remove("a")
	s.converge(s.depots[1:]...)
	s.depots[4].Pause() // so that both wait for it until the same moment
	s.After(12*time.Second, s.depots[4].Resume)
	for _, d := range []*depot{b, c} {
		d.r.Homes().OpenZone(ctx, "a", true, func(_ api.Zone, err error) {
			s.must(err)
			d.send([]api.Edit{take(crane, `{"held":true}`)}, "", func(_ api.Receipt, err error) { s.must(err) })
		})
	}
	s.Run(15 * time.Second)
	s.converge(s.depots[1:]...)
	winner, loser := b, c
	if _, _, err := c.r.Homes().Read(ctx, stock); err == nil {
		winner, loser = c, b
	}
	winner.expectListed(loser.Name + ` {"held":true}`)
	_, err := winner.move("a", loser)
	s.must(err)
	loser.expect("", "", patch(crane, `{"held":false}`))
	winner.expect("", "", put("news", `{}`)) // which brings on a survey
	s.converge(s.depots[1:]...)
	winner.expectListed(loser.Name + ` {"held":true}`)
}

func TestAZoneWhoseOldHomeDiedInAMoveCanBeTakenOver(t *testing.T) {
	for _, both := range []bool{false, true} {
		t.Run(fmt.Sprint("both homes die ", both), func(t *testing.T) {
			s, a, b, c := opened(t)
			a.expect("", "", take(crane, `{"ship":"Ada"}`))
			s.converge(s.depots...)
			s.Isolate(a.Node)
			a.writeBacklog()
			a.stop(false)
			a.Path.UplinkBytesPerSec = 8000
			a.start()
			s.Heal()
			s.await("the move begins", func() bool { _, err := a.move("a", b); return err == nil })
			a.stop(true)
			b.expect(api.CodeHomeClosed, "", release(crane))
			c.remove("a")
			successor, left := b, s.depots[1:]
			if both {
				b.stop(true)
				c.remove("b")
				successor, left = c, left[1:]
			}
			s.converge(left...)
			s.must(successor.open("a", true))
			c.expect(api.CodePreconditionFailed, "", take(crane, `{"ship":"Bea"}`))
		})
	}
}

func TestOpeningAZoneTearsNoBatch(t *testing.T) {
	t.Parallel()
	s := found(t, 1, 3, simnet.LEO, time.Millisecond)
	a, away := s.depots[0], s.depots[2]
	s.Isolate(away.Node)
	for _, d := range []*depot{away, a} {
		_, err := d.r.Store().Write([]api.Edit{take(crane, `{"for":"`+d.Name+`"}`), put("booking/"+d.Name, `{}`)}, "")
		s.must(err)
		s.Run(time.Second)
	}
	s.must(a.open("a", false))
	s.Heal()
	s.converge(s.depots...)
	away.shows(crane, `{"for":"a"}`)
	away.shows("booking/a", `{}`)
	away.shows("booking/c", "")
}

func TestAWriteFromBeforeItsZoneIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	s := found(t, 1, 3, simnet.LAN, time.Millisecond)
	a, b := s.depots[0], s.depots[1]
	_, err := b.r.Store().Write([]api.Edit{add(stock, `{"n":5}`)}, "once")
	s.must(err)
	s.converge(s.depots...)
	b.expect("", "once", add(stock, `{"n":5}`))
	s.must(a.open("a", false))
	b.expect("", "once", add(stock, `{"n":5}`))
	a.shows(stock, `{"n":5}`)
}

func (d *depot) lapsedUnder(owner string) aside.Page {
	page, err := result(d.s, func(done func(aside.Page, error)) {
		d.r.Aside().Page(aside.List{Reason: api.ReasonLapsed, Owner: owner}, aside.Query{Limit: 10}, done)
	})
	d.s.must(err)
	return page
}

func TestAMoveLeavesLapsedValuesWithTheHomeThatExpiredThem(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", lasting(take(crane, `{}`), "1s"), lasting(take(stock, `{}`), "3s"))
	s.Run(4 * time.Second)
	_, err := a.move("a", b)
	s.must(err)
	s.Run(time.Minute)
	if old, next := c.lapsedUnder("a").Values, c.lapsedUnder("b").Values; len(old) != 2 || len(next) != 0 {
		t.Errorf("the old home lists %d values, and the new one %d", len(old), len(next))
	}
}

func TestAHoldKeepsItsTTLInANewTerm(t *testing.T) {
	s, a, b, _ := opened(t)
	a.expect("", "", lasting(take(crane, `{}`), "10m"))
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	v, err := b.r.Store().View()
	s.must(err)
	defer v.Close()
	z, err := v.Zone("a")
	s.must(err)
	if doc, err := v.Stored(z.GrantKey(crane)); err != nil || zone.ReadGrant(doc.Doc).TTL != 600_000 {
		t.Errorf("the grant is %s: %v", doc.Doc, err)
	}
}

func TestABatchsEditsOfOneKeyAllTakeEffect(t *testing.T) {
	_, a, _, _ := opened(t)
	r := a.expect("", "", add(stock, `{"n":2}`), patch(stock, `{"by":"Ada","m":1}`), add(stock, `{"n":3}`), add(stock, `{"m":1}`), patch(stock, `{"by":null}`))
	if a.shows(stock, `{"m":2,"n":5}`); r.Version != a.get(stock).Version {
		t.Errorf("the receipt has the version %s", r.Version)
	}
	a.expect(api.CodeOverflow, "", add(stock, `{"n":9223372036854775807}`), add(stock, `{"n":-9}`))
	a.expect(api.CodeNotACounter, "", patch(stock, `{"by":"Bea"}`), add(stock, `{"by":1}`))
}

func TestNoNodeEverListsTheCopyOfAGrantThatStands(t *testing.T) {
	for name, foreign := range foreignWrites {
		t.Run(name, func(t *testing.T) {
			s, a, b, _ := opened(t)
			a.expect("", "", take(crane, `{"ship":"Ada","tons":1}`))
			s.converge(s.depots...)
			a.expect("", "", patch(crane, `{"ship":"Brage"}`))
			for _, e := range foreign.edits {
				s.must(b.writeAsOldRelease(e))
			}
			for range 3000 {
				s.Run(time.Millisecond)
				for _, d := range []*depot{a, b} {
					listed := d.quarantine()
					isGrants := func(doc string) bool { return !slices.Contains(foreign.apart, doc) }
					if named := d.get(crane).Quarantined; slices.ContainsFunc(listed, isGrants) || len(named) != len(listed) {
						t.Fatalf("%s lists %q, and a read names %d entries", d.Name, listed, len(named))
					}
				}
			}
		})
	}
}

func TestARetryThatWasRefusedCanBeMadeLaterButOnlyOnce(t *testing.T) {
	_, _, b, _ := opened(t)
	const key = home.OnceOnly + "entry"
	b.expect("", "", take(crane, `{}`))
	b.expect(api.CodePreconditionFailed, key, take(crane, `{"late":true}`))
	b.expect("", key, patch(crane, `{"late":true}`))
	b.expect(api.CodeIdempotencyMismatch, key, patch(crane, `{"late":"again"}`))
}

func TestAnUnheardBatchFallsWholeUnlessItIsFinal(t *testing.T) {
	for name, meanwhile := range map[string][]api.Edit{
		"free":          nil,
		"granted":       {take(crane, `{"ship":"Ada"}`)},
		"released":      {take(crane, `{"ship":"Ada"}`), release(crane)},
		"another claim": {take("berth", `{}`)},
	} {
		t.Run(name, func(t *testing.T) {
			s := found(t, 1, 3, simnet.LEO, time.Millisecond)
			a, away := s.depots[0], s.depots[2]
			s.Isolate(away.Node)
			_, err := away.r.Store().Write([]api.Edit{take(crane, `{"ship":"Bea"}`), put("booking", `{"crane":7}`)}, "") // as 450e2491 would
			s.must(err)
			s.must(a.open("a", false))
			for _, e := range meanwhile {
				a.expect("", "", e)
			}
			granted := string(a.get(crane).Doc)
			s.Heal()
			for range 2 {
				s.converge(s.depots...)
				away.shows(crane, granted)
				away.shows("booking", "")
				away.expectListed(`c {"ship":"Bea"}`, `c {"crane":7}`)
				s.compact(a)
			}
		})
	}
}

func TestLateIncrementsAreListedThoughAnEpochHasSummedThem(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(crane, `{"by":"Ada","n":10}`))
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	a.expect("", "", release(crane))
	a.expect("", "", add(crane, `{"n":3}`), add(stock, `{"n":4}`))
	b.expect("", "", add(stock, `{"n":100}`))
	s.Run(3 * time.Second)
	a.stop(true)
	s.Heal()
	s.Isolate(b.Node)
	for range 2 {
		s.converge(s.depots[2:]...)
		s.compact(c)
	}
	s.Heal()
	s.converge(s.depots[1:]...)
	c.expectListed(`b {"by":null,"n":3}`, `b {"n":4}`)
	if entry, err := c.r.Front().Entry(ctx, c.get(stock).Quarantined[0]); err != nil || len(entry.Increments) != 1 {
		t.Errorf("the stock's entry is %+v: %v", entry, err)
	}
}

func TestAnOldReleasesRemovalIsListedThoughItCountedAfresh(t *testing.T) {
	s, a, b, _ := opened(t)
	a.expect("", "", put(stock, `{"n":10}`))
	s.converge(s.depots...)
	s.must(b.writeAsOldRelease(patch(stock, `{"n":null}`)))
	s.must(b.writeAsOldRelease(add(stock, `{"n":3}`)))
	s.converge(s.depots...)
	if listed := slices.Sorted(slices.Values(a.quarantine())); !slices.Equal(listed, []string{`{"n":3}`, `{"n":null}`}) {
		t.Errorf("the quarantine has %q", listed)
	}
}

func TestOnlyTheForeignIncrementOfACounterFromBeforeItsZoneIsListed(t *testing.T) {
	s := found(t, 1, 3, simnet.LAN, time.Millisecond)
	a, b := s.depots[0], s.depots[1]
	s.must(b.writeAsOldRelease(add(stock, `{"n":10}`)))
	s.converge(s.depots...)
	s.must(a.open("a", false))
	s.must(b.writeAsOldRelease(add(stock, `{"n":3}`)))
	s.converge(s.depots...)
	a.expectListed(`b {"n":3}`)
}

func TestALateResetIsListedThoughAnEpochHasFoldedIt(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(stock, `{"kept":10,"reset":10}`))
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	a.expect("", "", patch(stock, `{"reset":null}`))
	a.expect("", "", add(stock, `{"kept":3,"new":3,"reset":3}`))
	b.expect("", "", add(stock, `{"new":5}`))
	s.Run(3 * time.Second)
	a.stop(true)
	s.Heal()
	s.Isolate(b.Node)
	s.converge(s.depots[2:]...)
	s.compact(c)
	s.Heal()
	s.converge(s.depots[1:]...)
	entry, err := c.r.Front().Entry(ctx, c.get(stock).Quarantined[0])
	if err != nil || string(entry.Doc) != `{"kept":3,"new":3,"reset":3}` || !slices.Equal(entry.Increments, []string{"/kept", "/new"}) {
		t.Errorf("the entry is %s, of which %q are increments: %v", entry.Doc, entry.Increments, err)
	}
}

func TestALateRemovalIsListedThoughTheSuccessorHasSetTheField(t *testing.T) {
	t.Parallel()
	for want, late := range map[string][]api.Edit{
		`{"n":null}`:                    {patch(stock, `{"n":null}`)},
		`{"at":{"bay":null},"early":5}`: {put(stock, `{"at":{"row":1},"early":5,"n":10}`)},
		`{"n":3}`:                       {patch(stock, `{"n":null}`), add(stock, `{"n":3}`)},
		`{"n":4}`:                       {patch(stock, `{"n":null}`), patch(stock, `{"n":4}`)},
	} {
		for epochs := range 3 {
			t.Run(fmt.Sprint(want, " after ", epochs, " epochs"), func(t *testing.T) {
				s, a, b, c := opened(t)
				a.expect("", "", put(stock, `{"at":{"bay":2,"row":1},"early":1,"n":10}`))
				a.expect("", "", patch(stock, `{"early":null}`))
				for range epochs * 40 { // so that the marks go on in another page
					a.expect("", "", patch(stock, `{"early":1}`))
					a.expect("", "", patch(stock, `{"early":null}`))
				}
				s.converge(s.depots...)
				s.takeOverFromAnIsland()
				for _, e := range late {
					a.expect("", "", e)
				}
				s.Run(3 * time.Second)
				const present = `{"at":{"bay":7,"row":1},"early":2,"n":20}`
				b.expect("", "", put(stock, present))
				s.Run(3 * time.Second)
				a.stop(true)
				s.Heal()
				s.Isolate(b.Node)
				for range epochs {
					s.converge(s.depots[2:]...)
					s.compact(c)
				}
				s.Heal()
				for range 2 {
					s.converge(s.depots[1:]...)
					c.shows(stock, present)
					ids := c.get(stock).Quarantined
					if len(ids) != 1 {
						t.Fatalf("%d entries are listed", len(ids))
					}
					if entry, err := c.r.Front().Entry(ctx, ids[0]); err != nil || string(entry.Doc) != want || len(entry.Increments) > 0 {
						t.Fatalf("the entry is %s, of which %q are increments: %v", entry.Doc, entry.Increments, err)
					}
					s.compact(c)
				}
				c.expectNoMarks()
			})
		}
	}
}

func (d *depot) expectNoMarks() {
	d.s.t.Helper()
	d.s.await("it has the epoch", func() bool { return !d.r.Status(false).Stale })
	snap := d.r.Store().Snapshot()
	defer snap.Close()
	c, first := snap.Cursor(), zone.FirstRemoved("a")
	for more := c.Seek(first); more && strings.HasPrefix(c.Key(), first); more = c.Seek(c.Key() + "\x00") {
		if slices.ContainsFunc(c.Entries(), func(e crdt.Entry) bool { return e.Kind != crdt.Settle }) { // any discard leaves one
			d.s.t.Errorf("the epoch has %q: %v", c.Key(), c.Entries())
		}
	}
}

func TestARemovalThatCameInTimeIsNotListedAndLeavesNoMark(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(stock, `{"n":10}`), put(crane, `{"n":10}`))
	a.expect("", "", patch(crane, `{"n":null}`))
	a.expect("", "", release(crane))
	s.converge(s.depots...)
	s.compact(a)
	a.expectNoMarks()
	a.expect("", "", patch(stock, `{"n":null}`))
	for range 2 {
		s.converge(s.depots...)
		s.compact(a)
	}
	a.expectNoMarks()

	a.expect("", "", patch(stock, `{"n":10}`))
	a.expect("", "", patch(stock, `{"n":null}`))
	s.converge(s.depots...)
	a.stop(true)
	s.compact(b)
	s.converge(s.depots[1:]...)
	b.remove("a")
	s.converge(s.depots[1:]...)
	s.must(b.open("a", true))
	b.expect("", "", patch(stock, `{"n":20}`))
	s.converge(s.depots[1:]...)
	c.expectListed()
	s.compact(c)
	c.expectNoMarks()
}

func TestAGrantThatCameInTimeIsNotListedTwoTermsLater(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(stock, `{"n":1}`))
	s.converge(s.depots...)
	s.compact(a)
	s.converge(s.depots...)
	a.expect("", "", add(stock, `{"n":3}`))
	a.expect("", "", patch(stock, `{"n":10}`))
	_, err := a.move("a", b)
	s.must(err)
	a.stop(true) // so that its total stays open
	for range 2 {
		s.converge(s.depots[1:]...)
		b.stop(false)
		b.disk.Lose("permit")
		s.converge(s.depots[1:]...)
		s.must(b.open("a", true))
	}
	s.converge(s.depots[1:]...)
	for range 2 {
		s.compact(b)
		s.converge(s.depots[1:]...)
		c.shows(stock, `{"n":10}`)
		c.expectListed()
	}
}

func TestALateIncrementIsNoSetThoughTheSuccessorHasMadeTheKeyAnew(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(stock, `{"n":0}`))
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	a.expect("", "", add(stock, `{"n":3}`))
	b.expect("", "", release(stock))
	b.expect("", "", put(stock, `{"n":5}`))
	s.Run(3 * time.Second)
	a.stop(true)
	s.Heal()
	s.converge(s.depots[1:]...)
	entry, err := c.r.Front().Entry(ctx, c.get(stock).Quarantined[0])
	if err != nil || string(entry.Doc) != `{"n":3}` || !slices.Equal(entry.Increments, []string{"/n"}) {
		t.Errorf("the entry is %s, of which %q are increments: %v", entry.Doc, entry.Increments, err)
	}
}

func TestAQueueInOneDocumentFillsNoPageOfMarksWithoutEnd(t *testing.T) {
	s, a, _, _ := opened(t)
	const jobs = 300
	for i := range jobs {
		a.expect("", "", patch(crane, fmt.Sprintf(`{"job%d":1}`, i)))
		a.expect("", "", patch(crane, fmt.Sprintf(`{"job%d":null}`, i)))
	}
	v, err := a.r.Store().View()
	s.must(err)
	defer v.Close()
	all, first := 0, zone.FirstRemoved("a")
	for page, err := range v.StoredKeys(ctx, first, first+"\xff") {
		entries, readErr := v.Entries(page)
		s.must(cmp.Or(err, readErr))
		if all += len(entries); len(entries) > 100 {
			t.Errorf("each write has read up to %d marks", len(entries))
		}
	}
	if all < jobs {
		t.Errorf("%d removals have left %d marks", jobs, all)
	}
}

func TestASmallPutReplacesAWideDocument(t *testing.T) {
	t.Parallel()
	s := found(t, 1, 1, simnet.LAN, time.Millisecond)
	a := s.depots[0]
	s.must(a.open("a", false))
	var fields []string
	for i := range 60_000 {
		fields = append(fields, fmt.Sprintf(`"%x":1`, i))
	}
	a.expect("", "", put(crane, "{"+strings.Join(fields, ",")+"}"))
	a.expect("", "", put(crane, `{"free":1}`))
	a.shows(crane, `{"free":1}`)
}

func TestALateIncrementIsNoSetThoughTheCounterOnceHadItsAmount(t *testing.T) {
	s, a, _, c := opened(t)
	for range 10 {
		a.expect("", "", add(stock, `{"n":1}`))
	}
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	a.expect("", "", add(stock, `{"n":1}`))
	s.Run(3 * time.Second)
	a.stop(true)
	s.Heal()
	s.converge(s.depots[1:]...)
	entry, err := c.r.Front().Entry(ctx, c.get(stock).Quarantined[0])
	if err != nil || string(entry.Doc) != `{"n":1}` || !slices.Equal(entry.Increments, []string{"/n"}) {
		t.Errorf("the entry is %s, of which %q are increments: %v", entry.Doc, entry.Increments, err)
	}
}
