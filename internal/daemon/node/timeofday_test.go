package node_test

import (
	"cmp"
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
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// startAhead starts the depot with a clock that is so far ahead, and returns a way to set it.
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
		return slices.ContainsFunc(d.status().Alarms, func(alarm string) bool { return strings.Contains(alarm, "clock") })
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

// awaitListedBooking requires that epochs list the booking, and do not show it.
func awaitListedBooking(s ...*depot) {
	t := s[0].t
	t.Helper()
	nodetest.Eventually(t, "the booking is listed", func() bool {
		compact(s...)
		page, err := s[0].Quarantine(t.Context(), api.Query{Limit: 10})
		return err == nil && slices.ContainsFunc(page.Entries, func(e api.QuarantineEntry) bool { return strings.Contains(string(e.Doc), "Bea") })
	})
	s[0].has("booking", "")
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

func TestADeadlineFromAFastClockIsBroughtForwardOnceThatIsMended(t *testing.T) {
	s := newSwarm(t, 3)
	stopAll(s)
	set := s[2].startAhead(time.Hour)
	s[2].book("booking", "2h")
	s[0].startAhead(0)
	s[1].startAhead(0)
	left := func() time.Duration { return time.Until(*s[0].awaitBooking("booking").Expires) }
	left()
	compact(s...)
	if left() < 170*time.Minute {
		t.Errorf("it has cut the booking short against its own clock, to %v", left())
	}
	set(0)
	nodetest.Eventually(t, "the booking has two hours", func() bool { return left() < 121*time.Minute })
	if left() < 110*time.Minute {
		t.Errorf("the booking has only %v", left())
	}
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
