package zonesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const crane = "@home/a/crane"

func put(key, doc string) api.Edit   { return api.Edit{Op: api.Put, Key: key, Doc: []byte(doc)} }
func patch(key, doc string) api.Edit { return api.Edit{Op: api.Patch, Key: key, Doc: []byte(doc)} }
func release(key string) api.Edit    { return api.Edit{Op: api.Delete, Key: key} }

func take(key, doc string) api.Edit {
	return api.Edit{Op: api.Put, Key: key, Doc: []byte(doc), IfAbsent: true}
}

func lasting(e api.Edit, ttl api.TTL) api.Edit {
	e.TTL = ttl
	return e
}

// opened returns three of five depots. The first is the home of the zone a.
func opened(t *testing.T) (s *swarm, a, b, c *depot) {
	t.Parallel()
	s = found(t, 1, 5, simnet.LEO, time.Millisecond)
	s.must(s.depots[0].open("a", false))
	s.converge(s.depots...)
	return s, s.depots[0], s.depots[1], s.depots[2]
}

func (d *depot) expect(want api.Code, key string, edits ...api.Edit) api.Receipt {
	d.s.t.Helper()
	r, err := d.write(key, edits...)
	if api.CodeOf(err) != want || want == "" && err != nil {
		d.s.t.Fatalf("%s answers the %s of %s with %v, and should with %q", d.Name, edits[0].Op, edits[0].Key, err, want)
	}
	return r
}

func (d *depot) shows(key, want string) {
	d.s.t.Helper()
	page, err := d.r.Front().Scan(ctx, api.Query{Prefix: key, Limit: 1})
	d.s.must(err)
	page.Docs = append(page.Docs, api.Doc{})
	if got := d.get(key); string(got.Doc) != want || string(page.Docs[0].Doc) != want {
		d.s.t.Fatalf("at %v, %s reads %s as %q, and scans it as %q; want %q", d.s.Elapsed(), d.Name, key, got.Doc, page.Docs[0].Doc, want)
	}
}

func (d *depot) quarantine() (listed []string) {
	page, err := d.r.Front().Quarantine(ctx, api.Query{Limit: api.MaxPageLimit})
	d.s.must(err)
	for _, e := range page.Entries {
		if e.Deletes {
			e.Doc = []byte("a delete")
		}
		listed = append(listed, string(e.Doc))
	}
	return listed
}

// healWhileShowing checks at every step that some depots show the crane as it was granted.
func (s *swarm) healWhileShowing(want string, depots ...*depot) {
	s.t.Helper()
	s.Heal()
	for range 300 {
		s.Run(100 * time.Millisecond)
		for _, d := range depots {
			d.shows(crane, want)
		}
	}
}

// foreignWrites are made to a crane that has {"ship":"Ada","tons":1}.
var foreignWrites = map[string]struct {
	edits []api.Edit
	// An older release's write has its values and its removals listed apart, in this order. A late grant is listed whole.
	apart []string
	whole string
}{
	"put":       {[]api.Edit{put(crane, `{"bay":4,"ship":"Cato"}`)}, []string{`{"bay":4,"ship":"Cato"}`, `{"tons":null}`}, `{"bay":4,"ship":"Cato","tons":null}`},
	"patch":     {[]api.Edit{patch(crane, `{"bay":4}`)}, []string{`{"bay":4}`}, `{"bay":4}`},
	"increment": {[]api.Edit{{Op: api.Increment, Key: crane, Doc: []byte(`{"tons":4}`)}}, []string{`{"tons":4}`}, `{"tons":4}`},
	"claim":     {[]api.Edit{release(crane), take(crane, `{"ship":"Cato"}`)}, []string{`{"ship":"Cato"}`, `{"tons":null}`}, `{"ship":"Cato","tons":null}`},
	"delete":    {[]api.Edit{release(crane)}, []string{"a delete"}, "a delete"},
	"removal":   {[]api.Edit{patch(crane, `{"tons":null}`)}, []string{`{"tons":null}`}, `{"tons":null}`},
}

func TestAnOldReleasesWriteIsQuarantined(t *testing.T) {
	for name, foreign := range foreignWrites {
		for _, folded := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " folded ", folded), func(t *testing.T) {
				s, a, b, c := opened(t)
				a.expect("", "", take(crane, `{"ship":"Ada","tons":1}`))
				s.converge(s.depots...)
				s.Isolate(a.Node)
				a.expect("", "", patch(crane, `{"ship":"Brage"}`))
				s.Run(time.Second)
				for _, e := range foreign.edits {
					s.must(b.writeAsOldRelease(e))
				}
				if s.converge(s.depots[1:]...); folded {
					s.compact(b)
				}
				c.shows(crane, `{"ship":"Ada","tons":1}`)
				s.healWhileShowing(`{"ship":"Brage","tons":1}`, a)
				s.converge(s.depots...)
				s.compact(b)
				s.converge(s.depots...)
				c.shows(crane, `{"ship":"Brage","tons":1}`)
				if listed := slices.Sorted(slices.Values(c.quarantine())); !slices.Equal(listed, foreign.apart) || !a.hasAlarm(api.AlarmForeignWrite) {
					t.Fatalf("the quarantine has %q, and the home's alarms are %q", listed, a.r.Status(false).Alarms)
				}
				for _, id := range c.get(crane).Quarantined {
					_, err := c.r.Front().Discard(ctx, id, "")
					s.must(err)
				}
				s.await("the alarm ends", func() bool { return !a.hasAlarm(api.AlarmForeignWrite) })
			})
		}
	}
}

func TestALateGrantOfARemovedHomeIsQuarantined(t *testing.T) {
	for name, late := range foreignWrites {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := opened(t)
			a.expect("", "", take(crane, `{"ship":"Ada","tons":1}`))
			s.converge(s.depots...)
			if err := b.open("a", true); api.CodeOf(err) != api.CodeConflict {
				t.Fatalf("to take over from a member gives %v", err)
			}
			nodes := s.Nodes()
			s.Partition([]*simnet.Node{nodes[0], nodes[4]}, nodes[1:4])
			s.Run(20 * time.Second)
			_, err := result(s, func(done func(bool, error)) { b.r.RemoveMember("a", func(err error) { done(true, err) }) })
			s.must(err)
			s.converge(s.depots[1:4]...)
			c.expect(api.CodeHomeClosed, "", release(crane))
			s.must(b.open("a", true))
			s.converge(s.depots[1:4]...)
			c.expect("", "", patch(crane, `{"ship":"Brage"}`))
			s.converge(s.depots[1:4]...)

			a.expect("", "", late.edits...) // with a later timestamp
			a.expect("", "", take("@home/a/tug", `{"ship":"Dag"}`))
			s.Run(3 * time.Second)
			a.stop(true)
			s.healWhileShowing(`{"ship":"Brage","tons":1}`, b, c)
			s.converge(s.depots[1:]...)
			s.depots[4].shows(crane, `{"ship":"Brage","tons":1}`)
			s.depots[4].shows("@home/a/tug", "")
			want := []string{late.whole, `{"ship":"Dag"}`}
			if listed := c.quarantine(); !slices.Equal(listed, want) || !b.hasAlarm(api.AlarmForeignWrite) {
				t.Fatalf("the quarantine has %q, and the successor's alarms are %q", listed, b.r.Status(false).Alarms)
			}
		})
	}
}

func TestAHoldThatACutOffHomeRenewsOutlastsAnEpoch(t *testing.T) {
	s, a, b, _ := opened(t)
	b.expect("", "", lasting(take(crane, `{"ship":"Ada"}`), "30s"))
	s.Isolate(a.Node)
	for i := range 40 {
		s.Run(10 * time.Second)
		a.expect("", "", api.Edit{Op: api.Patch, Key: crane, Doc: []byte(`{}`), IfMatch: "*", TTL: "30s"})
		b.shows(crane, `{"ship":"Ada"}`)
		switch i {
		case 10:
			b.expect(api.CodeHomeUnreachable, "", release(crane))
			a.stop(true)
			a.start()
		case 25:
			s.compact(b)
		case 30:
			s.Heal()
		}
	}
	b.expect(api.CodePreconditionFailed, "", take(crane, `{"ship":"Brage"}`))
	s.Run(31 * time.Second)
	b.shows(crane, "")
	if listed := b.quarantine(); len(listed) > 0 {
		t.Errorf("the quarantine has %q", listed)
	}
}

func TestAnswersOutlastARestartAndTwoMoves(t *testing.T) {
	s, a, b, c := opened(t)
	first := b.expect("", "yes", take(crane, `{"ship":"Ada"}`))
	c.expect(api.CodePreconditionFailed, "no", take(crane, `{"ship":"Brage"}`))
	b.expect("", "", release(crane))
	a.stop(true)
	s.converge(s.depots...)
	for i, next := range []*depot{b, c, a} {
		for _, d := range s.depots {
			d.expect(api.CodePreconditionFailed, "no", take(crane, `{"ship":"Brage"}`))
			if again := d.expect("", "yes", take(crane, `{"ship":"Ada"}`)); again.Change != first.Change {
				t.Fatalf("after %d moves, %s grants it afresh", i, d.Name)
			}
		}
		if z, err := s.depots[i].move("a", next); err != nil || z != (api.Zone{Name: "a", Home: next.Name, State: api.ZoneOpen, Term: 1}) {
			t.Fatal(z, err)
		}
	}
	a.shows(crane, "")
}

func TestALostAnswerIsUnknownUntilItIsSentAgain(t *testing.T) {
	s, a, b, c := opened(t)
	s.Cut([]*simnet.Node{a.Node}, s.Nodes())
	b.expect(api.CodeOutcomeUnknown, "once", take(crane, `{"ship":"Ada"}`))
	a.shows(crane, `{"ship":"Ada"}`)
	s.Heal()
	s.converge(s.depots...)
	c.expect("", "once", take(crane, `{"ship":"Ada"}`))
}

func TestAGrantShowsAtItsAskerInOneRoundTrip(t *testing.T) {
	s, a, b, _ := opened(t)
	for i := range 50 {
		a.expect("", "", put("@home/a/other", fmt.Sprintf(`{"n":%d}`, i)))
		b.expect("", "", put(crane, fmt.Sprintf(`{"n":%d}`, i)))
		b.shows(crane, fmt.Sprintf(`{"n":%d}`, i))
	}
	b.send([]api.Edit{release(crane)}, "", func(api.Receipt, error) {})
	s.RunUntil(func() bool { return a.get(crane).Doc == nil }, time.Second)
	s.Run(2 * time.Millisecond)
	a.Pause() // so only the answer has it
	s.converge(s.depots[1:]...)
	s.depots[2].shows(crane, "")
}

func TestAnotherDiskKeepsTheZoneClosed(t *testing.T) {
	for _, kind := range []string{"copied", "empty"} {
		t.Run(kind, func(t *testing.T) {
			s, a, b, c := opened(t)
			old := a.disk.Clone()
			if kind == "empty" {
				old = memfs.New(1)
			}
			s.Partition(s.Nodes()[:2], s.Nodes()[2:])
			b.expect("", "", take(crane, `{"ship":"Ada"}`))
			s.Run(3 * time.Second)
			a.stop(true)
			b.stop(false)
			a.disk, a.origin = old, catchup.Copied
			s.Heal()
			for range 2 { // by the second start the folder passes for an original
				a.stop(true)
				s.converge(a, c, s.depots[3], s.depots[4])
				c.expect(api.CodeHomeClosed, "", take(crane, `{"ship":"Brage"}`))
			}
			if err := a.open("a", false); api.CodeOf(err) != api.CodeConflict || !a.hasAlarm(api.AlarmHomeClosed) {
				t.Fatalf("while the only depot with the grant is away, to open gives %v, and the alarms are %q", err, a.r.Status(false).Alarms)
			}
			s.converge(s.depots...)
			s.must(a.open("a", false))
			c.expect(api.CodePreconditionFailed, "", take(crane, `{"ship":"Brage"}`))
			s.await("the alarm ends", func() bool { return !a.hasAlarm(api.AlarmHomeClosed) })
		})
	}
}

func TestAMachineThatIsPutBack(t *testing.T) {
	for _, waits := range []bool{false, true} {
		t.Run(fmt.Sprint("waits ", waits), func(t *testing.T) {
			s, a, b, _ := opened(t)
			a.waits = waits
			a.stop(false)
			snapshot := a.disk.Clone()
			s.converge(s.depots...)
			b.expect("", "", take(crane, `{"ship":"Ada"}`))
			s.converge(s.depots...)
			a.stop(true)
			a.disk = snapshot
			s.Isolate(a.Node)
			a.start()
			s.Run(time.Minute)
			a.expect(map[bool]api.Code{true: api.CodeHomeClosed}[waits], "", take(crane, `{"ship":"Brage"}`))
			s.Heal()
			s.converge(s.depots...)
			a.expect(api.CodeHomeClosed, "", release(crane))
			if alarms := a.r.Status(false).Alarms; !strings.Contains(fmt.Sprint(alarms), "granted twice") {
				t.Errorf("the alarms are %q", alarms)
			}
		})
	}
}

func TestDocumentsJoinTheZone(t *testing.T) {
	t.Parallel()
	s := found(t, 1, 3, simnet.LAN, time.Millisecond)
	a, b := s.depots[0], s.depots[1]
	long := "@home/a/" + strings.Repeat("k", api.MaxKeyBytes-8)
	all := []string{"0", "@home/a", "@home/a-1/x", "@home/a/", crane, long, "@home/a/x/y", "@home/a0/x", "@home/b/x", "@home/c/x", "z"}
	for _, key := range all {
		s.must(b.writeAsOldRelease(put(key, `{"was":null}`)))
	}
	s.must(b.writeAsOldRelease(lasting(put(crane, `{"ship":"Ada"}`), "60s")))
	s.converge(s.depots...)
	b.expect(api.CodeHomeClosed, "", release(crane))
	checkPages := func() {
		t.Helper()
		for limit := 1; limit <= len(all); limit++ {
			var seen []string
			for q, more := (api.Query{Limit: limit}), true; more; {
				page, err := b.r.Front().Scan(ctx, q)
				s.must(err)
				for _, doc := range page.Docs {
					seen = append(seen, doc.Key)
				}
				if more = page.Next != nil; more {
					q.After = *page.Next
				}
			}
			if !slices.Equal(seen, all) {
				t.Fatalf("pages of %d give %q", limit, seen)
			}
		}
	}
	checkPages()
	deadline := *b.get(crane).Expires
	s.must(a.open("a", false))
	s.must(b.open("b", false))
	s.converge(s.depots...)
	checkPages()
	s.compact(b)
	checkPages()
	b.shows(long, `{"was":null}`)
	b.expect(api.CodePreconditionFailed, "", take(crane, `{"ship":"Brage"}`))
	if listed := b.quarantine(); len(listed) > 0 || !b.get(crane).Expires.Equal(deadline) || a.r.Stats().Homes.Foreign > 0 {
		t.Errorf("the quarantine has %q, and the crane is %+v", listed, b.get(crane))
	}
	s.Run(time.Minute)
	b.expect("", "", take(crane, `{"ship":"Brage"}`))
	b.expect(api.CodeTwoHomes, "", release(crane), release("@home/b/x"))
	b.expect(api.CodeTwoHomes, "", release("z"), release(crane))

	c := s.depots[2]
	s.must(c.writeAsOldRelease(put("@home/c/y", `{"@home/until":1}`)))
	s.must(c.open("c", false))
	s.await("a document that cannot join is quarantined", func() bool { return len(b.quarantine()) == 1 })
}

func TestDamageThatTakesAGrantClosesTheZone(t *testing.T) {
	s, a, _, _ := opened(t)
	s.Isolate(a.Node)
	a.expect("", "", take(crane, `{"ship":"Ada"}`))
	s.Run(20 * time.Second)
	a.stop(false)
	for _, file := range a.disk.Files() {
		if strings.HasPrefix(file, "log/") || strings.HasPrefix(file, "ledger/") {
			a.disk.Lose(file)
		}
	}
	s.Heal()
	s.converge(s.depots...)
	a.expect(api.CodeHomeClosed, "", take(crane, `{"ship":"Brage"}`))
}

func TestWhatExpiresIsListedAtEveryMoment(t *testing.T) {
	s, a, b, _ := opened(t)
	want := []string{crane, crane + "\x00", crane + "/7", crane + "0"}
	for _, key := range want {
		b.expect("", "", lasting(take(key, `{"ship":"Ada"}`), "1s"))
	}
	s.await("the last expires", func() bool { return a.get(want[3]).Doc == nil })
	for round := range 40 {
		var listed []string
		for q, more := (aside.Query{Limit: 1}), true; more; more = q.After != "" {
			page, err := result(s, func(done func(aside.Page, error)) {
				b.r.Aside().Page(aside.List{Reason: api.ReasonLapsed, Owner: "a"}, q, done)
			})
			s.must(err)
			for _, v := range page.Values {
				listed = append(listed, v.Key)
			}
			q.After = page.Next
		}
		if !slices.Equal(listed, want) {
			t.Fatalf("after %d s the list has %q", round, listed)
		}
		s.Run(time.Second)
	}
	v, err := b.r.Store().View()
	s.must(err)
	defer v.Close()
	if waiting, _, err := home.Pending(v, "a", "", "", 10, 1<<20); err != nil || len(waiting) > 0 {
		t.Errorf("every node still keeps %d of them: %v", len(waiting), err)
	}
}

func TestAGrantDoesNotShowBeforeItsTerm(t *testing.T) {
	s, a, b, c := opened(t)
	c.Pause()
	a.stop(false)
	a.origin = catchup.Copied
	rest := []*depot{a, b, s.depots[3], s.depots[4]}
	s.converge(rest...)
	s.must(a.open("a", true))
	a.stop(false)
	s.converge(rest...)
	edits := []api.Edit{take(crane, `{"ship":"Ada"}`)}
	granted, err := result(s, func(done func(home.Answer, error)) {
		b.r.Homes().ForwardWrite(&home.Elsewhere{Zone: "a", Home: "a"}, edits, "", 0, func(a home.Answer) { done(a, a.Err()) })
	})
	s.must(err)
	latest, err := a.r.Store().Runs(ctx, []clock.Dot{{Writer: a.r.Store().Writer()}})
	s.must(err)
	s.must(c.r.Store().Apply(latest))
	if c.shows(crane, ""); c.r.Homes().Shows(ctx, &granted, edits) || !b.r.Homes().Shows(ctx, &granted, edits) {
		t.Error("a node is wrong about whether it shows the grant")
	}
}

// withAFetchingHome has just let the home a return, an epoch behind b.
func withAFetchingHome(t *testing.T) (s *swarm, a, b *depot) {
	s, a, b, _ = opened(t)
	s.Isolate(a.Node)
	noise := make([]byte, 50_000)
	for i := range 60 {
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise) // it never fails
		b.expect("", "", put(fmt.Sprint("noise/", i), fmt.Sprintf(`{"noise":"%x"}`, noise)))
	}
	s.converge(s.depots[1:]...)
	s.Run(20 * time.Second)
	s.compact(b)
	s.converge(s.depots[1:]...)
	for _, d := range s.depots[1:] {
		d.stop(false)
		d.Path.UplinkBytesPerSec = 30_000
		d.start()
	}
	s.Heal()
	return s, a, b
}

func TestBypassesComeAndGoWithAFetchAndLoseNoRequest(t *testing.T) {
	s, a, b := withAFetchingHome(t)
	neighbours := len(s.depots) - 1
	s.await("the home has a second link to each neighbour", func() bool { return a.Links() == 2*neighbours && a.r.FetchLeft() > 0 })
	for a.Links() > neighbours {
		began := s.Elapsed()
		b.expect("", "", patch(crane, `{}`))
		if wait := s.Elapsed() - began; wait > 2500*time.Millisecond || began > 5*time.Minute {
			t.Fatalf("at %v the home has %d links, and a request took %v", began, a.Links(), wait)
		}
	}
}

func TestAGrantShowsAtItsAskerInOneRoundTripWhileTheHomeFetches(t *testing.T) {
	s, a, b := withAFetchingHome(t)
	s.await("the asker has heard from the home", func() bool { _, err := b.write("", put(crane, `{}`)); return err == nil })
	for i := range 5 {
		b.expect("", "", put(crane, fmt.Sprintf(`{"n":%d}`, i)))
		s.await("the asker shows the hold", func() bool { return b.get(crane).Doc != nil })
		shown := false
		_, _ = result(s, func(done func(api.Receipt, error)) {
			b.send([]api.Edit{release(crane)}, "", func(r api.Receipt, err error) { shown = b.get(crane).Doc == nil; done(r, err) })
		})
		if isBehind := a.r.Status(false).Epoch != b.r.Status(false).Epoch; !shown || !isBehind {
			t.Fatalf("answer %d has brought the grant: %t; the home is behind: %t", i, shown, isBehind)
		}
	}
}
