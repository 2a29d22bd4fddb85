package node_test

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// staysUp keeps the depot's machine from rebooting between starts, and returns a way to let time pass on it.
func (d *depot) staysUp() (pass func(time.Duration)) {
	booted := time.Now()
	var passed atomic.Int64
	d.cfg.Uptime = func() (uint64, time.Duration) { return 1, time.Since(booted) + time.Duration(passed.Load()) }
	return func(by time.Duration) { passed.Add(int64(by)) }
}

func (d *depot) hasClockAlarm() bool {
	return slices.ContainsFunc(d.status().Alarms, func(alarm string) bool { return strings.Contains(alarm, "clock") })
}

// startAhead starts the depot with a clock that is so far ahead, and returns a way to set it. Its machine reboots, but see [depot.staysUp].
func (d *depot) startAhead(ahead time.Duration) (set func(time.Duration)) {
	d.stop()
	var skew atomic.Int64
	set = func(ahead time.Duration) { skew.Store(int64(ahead)) }
	set(ahead)
	d.cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	d.cfg.ClockWait = cmp.Or(d.cfg.ClockWait, time.Millisecond) // in most of these tests there is nobody to ask
	d.start()
	return set
}

func (d *depot) book(key string, ttl api.TTL) {
	d.t.Helper()
	_, err := d.Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{"ship":"Bea"}`), TTL: ttl}}, "")
	must(d.t, err)
}

func (d *depot) awaitBooking(key string) api.Doc {
	d.t.Helper()
	var doc api.Doc
	nodetest.Eventually(d.t, key+" shows", func() bool {
		var err error
		doc, _, err = d.Get(d.t.Context(), key)
		return err == nil
	})
	return doc
}

// The clock is set back, but not as far as the epoch's time.
func TestANodeRemembersWhenItLastRan(t *testing.T) {
	d := newSwarm(t, 1)[0]
	doubts := func(ahead time.Duration) bool {
		d.startAhead(ahead)
		return d.hasClockAlarm()
	}
	// A start with a wrong clock must not make it forget.
	if got := []bool{doubts(3 * time.Hour), doubts(time.Hour), doubts(time.Hour), doubts(4 * time.Hour)}; !slices.Equal(got, []bool{false, true, true, false}) {
		t.Errorf("at four starts, it had an alarm for its clock: %v", got)
	}
}

// All are off for three hours. The last starts first, and its clock has not counted those.
func TestASlowClockDoesNotShortenATimeToLive(t *testing.T) {
	const off = 3 * time.Hour
	for name, test := range map[string]struct {
		clock     time.Duration
		meanwhile func(c *depot, set func(time.Duration))
	}{
		"it stood still":                   {0, func(*depot, func(time.Duration)) {}},
		"it was reset":                     {-20 * 365 * 24 * time.Hour, func(*depot, func(time.Duration)) {}},
		"it stood still through two stops": {0, func(c *depot, _ func(time.Duration)) { c.startAhead(0) }},
		"it is mended first":               {0, func(_ *depot, set func(time.Duration)) { set(off) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			a, b, c := s[0], s[1], s[2]
			stopAll(s)
			set := c.startAhead(test.clock)
			made := time.Now().Add(off)
			c.book("booking", "2h")
			c.book("over", "1ms")
			test.meanwhile(c, set)
			a.startAhead(off)
			b.startAhead(off)
			a.awaitBooking("booking")
			compact(s...)
			for _, d := range s {
				d.has("over", "")
				expires := d.has("booking", `{"ship":"Bea"}`).Expires
				if expires.Before(made.Add(2*time.Hour-time.Minute)) || expires.After(time.Now().Add(off+2*time.Hour+time.Minute)) {
					t.Errorf("it was made at %v for two hours, and expires at %v", made, expires)
				}
			}
		})
	}
}

func TestALoneDepotMendsItsDeadlinesWithItsClock(t *testing.T) {
	d := newSwarm(t, 1)[0]
	set := d.startAhead(-20 * 365 * 24 * time.Hour)
	d.book("booking", "2h")
	set(0)
	d.awaitBooking("booking")
}

// awaitListedBooking requires that the last depot's booking is listed as lapsed, and neither shows nor is quarantined.
func awaitListedBooking(s ...*depot) {
	t := s[0].t
	t.Helper()
	nodetest.Eventually(t, "the booking is listed", func() bool {
		compact(s...)
		page, err := s[0].Quarantine(t.Context(), api.Query{Reason: api.ReasonLapsed, Node: s[len(s)-1].status().Node, Prefix: "booking", Limit: 10})
		return err == nil && slices.ContainsFunc(page.Entries, func(e api.QuarantineEntry) bool { return strings.Contains(string(e.Doc), "Bea") })
	})
	if quarantined := s[0].has("booking", "").Quarantined; len(quarantined) > 0 {
		t.Errorf("the booking has quarantine entries: %v", quarantined)
	}
}

// Either the clock was slow and has been mended, or the depot was off for three hours and the booking is rightly over.
func TestADeadlineThatNobodyCanCheckTakesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		boot time.Duration
		lost []string
	}{
		"it starts at once":        {},
		"it is slow to start":      {boot: 10 * time.Minute},
		"it loses one record":      {lost: []string{"time"}},
		"it loses all its records": {lost: []string{"time", "time.2"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			c := s[2]
			stopAll(s)
			c.startAhead(test.boot)
			c.book("booking", "2h")
			c.stop()
			for _, file := range test.lost {
				must(t, os.WriteFile(filepath.Join(c.cfg.DataDir, file), []byte("rot"), 0o600))
			}
			for _, d := range slices.Backward(s) {
				d.startAhead(3 * time.Hour)
			}
			awaitListedBooking(s...)
		})
	}
}

// Its clock stood still for three hours, and is set in two steps.
func TestALeapOfALoneDepotsClockShortensNoTimeToLive(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this system cannot tell a leap from a sleep")
	}
	d := newSwarm(t, 1)[0]
	set := d.startAhead(0)
	d.book("booking", "1h")
	d.book("over", "1ms")
	for _, ahead := range []time.Duration{90 * time.Minute, 3 * time.Hour} {
		set(ahead)
		if left := d.awaitBooking("booking").Expires.Sub(time.Now().Add(ahead)); left > time.Hour+time.Minute || left < 50*time.Minute {
			t.Errorf("a booking for an hour has %v to run", left)
		}
	}
	compact(d)
	d.has("booking", `{"ship":"Bea"}`)
	d.has("over", "")

	set(0) // it was right after all
	left := func() time.Duration { return time.Until(*d.awaitBooking("booking").Expires) }
	nodetest.Eventually(t, "the booking has its hour again", func() bool { return left() < time.Hour+time.Minute })
	if left() < 50*time.Minute {
		t.Errorf("the booking has only %v", left())
	}
}

// No link is cut. The claim comes as soon as the depot answers at all.
func TestADepotThatRestartsWithAFastClockGrantsNoClaimOnALiveHold(t *testing.T) {
	s := newSwarm(t, 3)
	c := s[2]
	claim := func(doc string) error {
		_, err := c.Write(t.Context(), []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(doc), IfAbsent: true, TTL: "30m"}}, "")
		return err
	}
	must(t, claim(`{"by":"Ada"}`))
	c.cfg.ClockWait = time.Hour // however loaded the machine is
	for range 2 {
		c.startAhead(time.Hour)
		if err := claim(`{"by":"Bea"}`); api.CodeOf(err) != api.CodePreconditionFailed {
			t.Fatalf("a claim on its own live hold was answered: %v", err)
		}
		c.has("crane", `{"by":"Ada"}`)
	}
}

// The others' clocks are an hour slow. Its operator trusts the alarm, and sets the right clock back too.
func TestADepotThatSlowClocksOutvoteKeepsItsDeadlines(t *testing.T) {
	s := newSwarm(t, 3)
	c := s[2]
	stopAll(s)
	set := c.startAhead(time.Hour)
	c.book("booking", "2h")
	set(2 * time.Hour) // so that it has a postponement to take back, which shows when it has gone over its deadlines
	left := func() time.Duration { return time.Until(*c.awaitBooking("booking").Expires) - time.Hour }
	nodetest.Eventually(t, "the booking is put off", func() bool { return left() > 170*time.Minute })
	s[0].startAhead(0)
	s[1].startAhead(0)
	s[0].awaitBooking("booking")
	set(0)
	nodetest.Eventually(t, "it has two hours by the slow clocks", func() bool { return left() < 61*time.Minute })
	compact(s...)
	set(time.Hour)
	s[0].startAhead(time.Hour)
	s[1].startAhead(time.Hour)
	nodetest.Eventually(t, "it is put off once they are mended", func() bool { return left() > 61*time.Minute })
	if left() < 110*time.Minute || left() > 121*time.Minute {
		t.Errorf("a booking for two hours has %v", left())
	}
}

// A leap ahead would have put the hold off before the depot answered.
func TestALoneDepotsClockThatGoesSlowAndIsMendedRevivesNothing(t *testing.T) {
	d := newSwarm(t, 1)[0]
	pass := d.staysUp()
	d.startAhead(0)
	d.book("hold", "10m")
	d.stop()
	pass(20 * time.Minute)
	for _, ahead := range []time.Duration{20 * time.Minute, -40 * time.Minute, 20 * time.Minute} {
		d.startAhead(ahead)
	}
	d.has("hold", "")
}

// It grants a hold by a right clock, is off for three hours, and boots with that clock reset.
func TestAClockThatIsResetAtABootRevivesNothingFromBefore(t *testing.T) {
	s := newSwarm(t, 3)
	c := s[2]
	stopAll(s)
	c.startAhead(0)
	c.book("booking", "2h")
	c.startAhead(-time.Hour)
	s[0].startAhead(3 * time.Hour)
	s[1].startAhead(3 * time.Hour)
	awaitListedBooking(s...)
}

func TestADepotThatRestartsCutOffAnswersWhenItHasWaitedForTheTime(t *testing.T) {
	s := newSwarm(t, 3)
	c := s[2]
	stopAll(s)
	c.cfg.Wall = func() time.Time { return time.Now().Add(time.Hour) }
	c.start().book("booking", "2h")
	c.has("booking", `{"ship":"Bea"}`)
}

// This goes by the real machine's uptime, and has only the clock stand in.
func TestADepotThatRestartsCutOffKeepsItsNeighboursTime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this system does not say whether it has rebooted")
	}
	for _, wrongBy := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			s := newSwarm(t, 3)
			c := s[2]
			nodetest.Eventually(t, "it has heard the time", c.HasAskedTheTime)
			c.book("booking", "2h")
			stopAll(s)
			c.cfg.Uptime = node.MachineUptime()
			for range 2 {
				c.startAhead(wrongBy)
				c.has("booking", `{"ship":"Bea"}`)
				c.book("another", "2h")
				if left := time.Until(*c.awaitBooking("another").Expires); (left - 2*time.Hour).Abs() > 10*time.Minute {
					t.Errorf("a booking for two hours has %v", left)
				}
				if !c.hasClockAlarm() {
					t.Error("it has no alarm for its clock")
				}
			}
		})
	}
}

func TestALoneDepotsClockThatIsSetWhileItIsStoppedShortensNoTimeToLive(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this system cannot tell a leap from a sleep")
	}
	d := newSwarm(t, 1)[0]
	pass := d.staysUp()
	d.startAhead(0)
	d.book("booking", "2h")
	d.book("over", "20m")
	d.startAhead(0)
	d.stop()
	pass(30 * time.Minute)
	d.startAhead(3 * time.Hour)
	d.has("booking", `{"ship":"Bea"}`)
	d.has("over", "")
	hasLeft := func(ahead time.Duration) bool {
		return (time.Until(*d.awaitBooking("booking").Expires) - ahead - 90*time.Minute).Abs() < 10*time.Minute
	}
	if !hasLeft(3 * time.Hour) {
		t.Error("the booking has not what was left of its two hours")
	}
	d.startAhead(30 * time.Minute) // it was right after all
	compact(d)                     // until then it doubts a clock that has gone back
	nodetest.Eventually(t, "the deadline is put back", func() bool { return hasLeft(30 * time.Minute) })
}

// Its clock stood still for five hours. It makes up three of them with nobody to ask, and learns of the rest later.
func TestAClockThatIsSetAtACutOffDepotShortensNoTimeToLive(t *testing.T) {
	for _, stops := range []bool{false, true} {
		t.Run(fmt.Sprint("it stops: ", stops), func(t *testing.T) {
			s := newSwarm(t, 3)
			c := s[2]
			stopAll(s)
			c.staysUp()
			set := c.startAhead(0)
			c.book("booking", "1h")
			if stops {
				c.startAhead(3 * time.Hour)
			} else {
				set(3 * time.Hour)
			}
			c.awaitBooking("booking")
			s[0].startAhead(5 * time.Hour)
			s[1].startAhead(5 * time.Hour)
			if left := time.Until(*s[0].awaitBooking("booking").Expires) - 5*time.Hour; (left - time.Hour).Abs() > 10*time.Minute {
				t.Errorf("a booking for an hour has %v", left)
			}
		})
	}
}

// Two bookings are made cut off. The one before the reboot is the control, and shows when the depot has gone over its deadlines.
func TestARightClockIsNotDoubtedUnlessItsMachineReboots(t *testing.T) {
	s := newSwarm(t, 3)
	c := s[2]
	stopAll(s)
	c.startAhead(0)
	c.book("booking", "5h")
	pass := c.staysUp()
	c.startAhead(3 * time.Hour)
	c.book("another", "2h")
	c.stop()
	pass(3 * time.Hour)
	for _, d := range slices.Backward(s) {
		d.startAhead(6 * time.Hour)
	}
	awaitListedBooking(s...)
	c.stop() // which waits for its writes
	c.start()
	compact(s...)
	page, err := s[0].Quarantine(t.Context(), api.Query{Limit: 10})
	if must(t, err); slices.ContainsFunc(page.Entries, func(e api.QuarantineEntry) bool { return e.Key == "another" }) {
		t.Errorf("the quarantine has %+v", page.Entries)
	}
}

// It is off for 20 s, and so goes by a time that is slow by less than clocks may differ.
func TestAClockThatIsResetInAQuickRebootShortensNoTimeToLive(t *testing.T) {
	const off = 20 * time.Second
	s := newSwarm(t, 3)
	c := s[2]
	stopAll(s)
	c.startAhead(-time.Hour)
	due := time.Now().Add(off + time.Hour)
	c.book("booking", "1h")
	s[0].startAhead(off)
	s[1].startAhead(off)
	nodetest.Eventually(t, "the booking has its hour", func() bool { return s[0].awaitBooking("booking").Expires.After(due.Add(-off / 2)) })
}

// phraseWatcher is a log that notes whether it has had some phrase.
type phraseWatcher struct {
	phrase string
	seen   atomic.Bool
}

func (w *phraseWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.phrase) {
		w.seen.Store(true)
	}
	return len(line), nil
}

// The booking has lost to a claim when its depot learns the time, and stands once that claim has lost too.
func TestADeadlineThatComesBackIntoForceIsPostponed(t *testing.T) {
	const off = 3 * time.Hour
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	stopAll(s)
	claim := func(d *depot, edits ...api.Edit) {
		_, err := d.Write(t.Context(), edits, "")
		must(t, err)
	}
	crane := api.Edit{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true}
	a.startAhead(off)
	claim(a, crane)
	a.stop()
	wentOver := &phraseWatcher{phrase: "It has gone over them"}
	c.cfg.Log = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), wentOver), nil))
	set := c.startAhead(0)
	c.book("booking", "2h")
	c.stop()
	b.startAhead(off)
	claim(b, crane, api.Edit{Op: api.Put, Key: "booking", Doc: []byte(`{"ship":"Ada"}`), IfAbsent: true})
	c.start()
	shows := func(d *depot, ship string) func() bool {
		return func() bool {
			doc, _, err := d.Get(t.Context(), "booking")
			return err == nil && strings.Contains(string(doc.Doc), ship)
		}
	}
	nodetest.Eventually(t, "the claim ousts the booking", shows(c, "Ada"))
	set(off)
	nodetest.Eventually(t, "it has gone over its deadlines", wentOver.seen.Load)
	a.start()
	nodetest.Eventually(t, "the booking is back", shows(a, "Bea"))
}
