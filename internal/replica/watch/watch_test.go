package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func publish(h *Hub, keys ...string) { h.Publish(slices.Values(keys)) }

func subscribe(t testing.TB, h *Hub, prefix, lastID string, want api.EventType) (*Watcher, api.Event) {
	t.Helper()
	w, first, err := h.Subscribe(prefix, lastID)
	if err != nil || first.Type != want {
		t.Fatalf("Subscribe(%q, %q) = %q, %v; want %q", prefix, lastID, first.Type, err, want)
	}
	return w, first
}

// next polls as a server does: only when woken.
func next(w *Watcher) (api.Event, bool) {
	select {
	case <-w.Woken():
		return w.Poll()
	default:
		return api.Event{}, false
	}
}

func expect(t *testing.T, w *Watcher, kind api.EventType, keys ...string) api.Event {
	t.Helper()
	event, _ := next(w)
	if event.Type != kind || !slices.Equal(event.Keys, keys) {
		t.Fatalf("got %q %q, want %q %q", event.Type, event.Keys, kind, keys)
	}
	return event
}

func flood(h *Hub, prefix string) {
	for i := range h.ring.limit / 8 {
		publish(h, fmt.Sprintf("%s%08d", prefix, i))
	}
}

func TestCoalescesKeysUnderThePrefix(t *testing.T) {
	h := NewHub()
	cranes, _ := subscribe(t, h, "crane/", "", api.EventReady)
	all, _ := subscribe(t, h, "", "", api.EventReady)
	publish(h, "crane/2", "dock/1", "crane/1", "crane", "\xffroster", "crane/2")
	expect(t, cranes, api.EventChange, "crane/1", "crane/2")
	expect(t, all, api.EventChange, "crane", "crane/1", "crane/2", "dock/1")
	publish(h, "dock/2")
	expect(t, cranes, "")
}

func TestViewEventDoesNotSkipPendingKeys(t *testing.T) {
	h := NewHub()
	w, _ := subscribe(t, h, "", "", api.EventReady)
	publish(h, "a")
	view := api.View{Epoch: api.Epoch{Number: 2}, Stale: true}
	h.SetView(view)
	event := expect(t, w, api.EventView)
	if event.View != view {
		t.Errorf("view = %v, want %v", event.View, view)
	}
	expect(t, w, api.EventChange, "a")
	resumed, _ := subscribe(t, h, "", event.ID, api.EventReady)
	expect(t, resumed, api.EventChange, "a")
	h.SetView(view)
	expect(t, w, "")
}

func TestIDsThatCannotResume(t *testing.T) {
	h, restarted := NewHub(), NewHub()
	_, first := subscribe(t, h, "", "", api.EventReady)
	subscribe(t, restarted, "", first.ID, api.EventReset)
	publish(h, "abcdef")
	for _, id := range []string{"x", "-", h.idPrefix, h.idPrefix + "-3", h.idPrefix + "-9", h.idPrefix + "--1"} {
		subscribe(t, h, "", id, api.EventReset)
	}
	subscribe(t, h, "", first.ID, api.EventReady)
	h.Reset()
	subscribe(t, h, "", h.idPrefix+"-8", api.EventReset)
}

func TestSlowWatcherIsResetAndHoldsNothing(t *testing.T) {
	h := newHub(4 * blockBytes)
	w, _ := subscribe(t, h, "", "", api.EventReady)
	flood(h, "k")
	if len(w.pending) > maxPending || len(h.ring.blocks) > 4 {
		t.Errorf("holding %d pending and %d blocks", len(w.pending), len(h.ring.blocks))
	}
	expect(t, w, api.EventReset)
	publish(h, "after")
	expect(t, w, api.EventChange, "after")
}

func TestQuietWatcherOutlivesTheRing(t *testing.T) {
	h := newHub(4 * blockBytes)
	w, first := subscribe(t, h, "quiet/", "", api.EventReady)
	flood(h, "busy/")
	renewed, _ := w.Poll()
	subscribe(t, h, "quiet/", first.ID, api.EventReset)
	subscribe(t, h, "quiet/", renewed.ID, api.EventReady)
	publish(h, "quiet/1")
	expect(t, w, api.EventChange, "quiet/1")
}

func TestWatchersAreBounded(t *testing.T) {
	h := NewHub()
	var last *Watcher
	for i := range MaxWatchers {
		last, _ = subscribe(t, h, fmt.Sprint(i), "", api.EventReady)
	}
	if _, _, err := h.Subscribe("", ""); !errors.Is(err, ErrTooMany) {
		t.Fatalf("one too many: %v", err)
	}
	last.Close()
	subscribe(t, h, "", "", api.EventReady)
}

// TestNeverASilentGap has clients mirror a store through random stalls,
// reconnections, lost events and rejoins. A gap would leave a mirror wrong.
func TestNeverASilentGap(t *testing.T) {
	type mirror struct {
		prefix, lastID string
		watcher        *Watcher
		values         map[string]int
	}
	seen := map[api.EventType]int{}
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		h, store := newHub(6*blockBytes), map[string]int{}
		apply := func(m *mirror, event api.Event) {
			seen[event.Type]++
			if event.Type == api.EventReset {
				for key, value := range store {
					m.values[key] = value
				}
			}
			for _, key := range event.Keys {
				if !strings.HasPrefix(key, m.prefix) {
					t.Fatalf("seed %d: watcher of %q was told of %q", seed, m.prefix, key)
				}
				m.values[key] = store[key]
			}
			m.lastID = event.ID
		}
		connect := func(m *mirror) {
			watcher, first, _ := h.Subscribe(m.prefix, m.lastID)
			m.watcher = watcher
			apply(m, first)
		}
		var mirrors []*mirror
		for _, prefix := range []string{"", "1", "1", "12", "123"} {
			mirrors = append(mirrors, &mirror{prefix: prefix, values: map[string]int{}})
			connect(mirrors[len(mirrors)-1])
		}
		padding := strings.Repeat("x", 60)
		for step := 1; step <= 300; step++ {
			m := mirrors[rng.IntN(len(mirrors))]
			switch n := rng.IntN(100); {
			case n < 30:
				for range 1 << rng.IntN(11) {
					key := fmt.Sprint(rng.IntN(3000), padding)
					store[key] = step
					publish(h, key)
				}
			case n < 32:
				store["123"] = step
				h.Reset()
			case n < 37:
				h.SetView(api.View{Epoch: api.Epoch{Number: uint64(step)}})
			case n < 50:
				next(m.watcher) // lost with the connection
				m.watcher.Close()
				connect(m)
			case n < 85:
				if event, ok := next(m.watcher); ok {
					apply(m, event)
				}
			default:
				for event, ok := next(m.watcher); ok; event, ok = next(m.watcher) {
					apply(m, event)
				}
				for key, value := range store {
					if strings.HasPrefix(key, m.prefix) && m.values[key] != value {
						t.Fatalf("seed %d, step %d: watcher of %q missed %q", seed, step, m.prefix, key)
					}
				}
			}
		}
	}
	if len(seen) != 4 || seen[api.EventChange] < seen[api.EventReset] {
		t.Errorf("the histories were lopsided: %v", seen)
	}
}

func TestPublishersAndWatchersRunTogether(t *testing.T) {
	const publishers, each = 4, 5000
	h := NewHub()
	var wg sync.WaitGroup
	for prefix, want := range map[string]int{"": publishers * each, "2/": each} {
		w, _ := subscribe(t, h, prefix, "", api.EventReady)
		wg.Go(func() {
			for got := 0; got != want; {
				<-w.Woken()
				event, _ := w.Poll()
				if got += len(event.Keys); got > want || event.Type == api.EventReset {
					t.Errorf("%q after %d of %d keys", event.Type, got, want)
					return
				}
			}
		})
	}
	for p := range publishers {
		wg.Go(func() {
			for i := range each {
				publish(h, fmt.Sprint(p, "/", i))
			}
		})
	}
	wg.Wait()
}

func FuzzResume(f *testing.F) {
	f.Add("0")
	f.Add("1")
	f.Add("18446744073709551615")
	f.Fuzz(func(t *testing.T, at string) {
		h := NewHub()
		subscribe(t, h, "", "", api.EventReady)
		keys := []string{"a", "\x01\x00b", "cc"}
		publish(h, keys...)
		w, _, _ := h.Subscribe("", h.idPrefix+"-"+at)
		event, _ := w.Poll()
		for _, key := range event.Keys {
			if !slices.Contains(keys, key) {
				t.Fatalf("resuming at %q made up the key %q", at, key)
			}
		}
	})
}

// BenchmarkPublish is the cost of one key to the store.
func BenchmarkPublish(b *testing.B) {
	keys := make([]string, 1000)
	for i := range keys {
		keys[i] = fmt.Sprintf("depot-%03d/crane/%d", i, i%7)
	}
	for _, watchers := range []int{0, 1, 1000} {
		b.Run(fmt.Sprint("watchers=", watchers), func(b *testing.B) {
			h := NewHub()
			for _, key := range keys[:watchers] {
				subscribe(b, h, key[:10], "", api.EventReady)
			}
			for b.Loop() {
				publish(h, keys...)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(keys)), "ns/key")
		})
	}
}

func TestWatcherOfSomeFieldsHearsOnlyOfThose(t *testing.T) {
	h := NewHub()
	w, err := h.SubscribeToFields("", Field("berth"))
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	berth, moves := crdt.Path("").Member("berth"), crdt.Path("").Member("moves")
	entries := map[string]crdt.Entry{
		"counted": {Kind: crdt.Shard, Path: moves},
		"claimed": {Kind: crdt.Value, Path: moves, Guarded: true},
		"deleted": {Kind: crdt.End},
		"moved":   {Kind: crdt.Value, Path: berth.Member("quay")},
	}
	for _, times := range []int{1, 2 * maxPending} { // so many that it scans the ring
		for range times {
			h.PublishFields(func(yield func(string, Fields) bool) {
				for key, e := range entries {
					yield(key, FieldsOf(&e))
				}
			})
		}
		if event, _ := w.Poll(); !slices.Equal(event.Keys, []string{"claimed", "deleted", "moved"}) {
			t.Errorf("heard of %v", event.Keys)
		}
	}
}

// clockwork drives a hub's deadlines as a replica does, over a store of its own.
type clockwork struct {
	*Hub
	store    map[string]int64
	watcher  *Watcher
	searches int
}

// tick returns the keys that are published when the clock is set to now.
func (c *clockwork) tick(now int64) (keys []string) {
	c.Tick(now)
	if from, due := c.BeginSearch(); due {
		c.searches++
		for key, at := range c.store {
			if at >= from {
				c.ExpiresAt(key, at)
			}
		}
		c.EndSearch()
	}
	for event, ok := c.watcher.Poll(); ok; event, ok = c.watcher.Poll() {
		keys = append(keys, event.Keys...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func newClockwork(store map[string]int64) *clockwork {
	c := &clockwork{Hub: NewHub(), store: store}
	c.Tick(100)
	c.watcher, _ = c.SubscribeToFields("", AllFields)
	return c
}

func TestKeysArePublishedAsTheyExpireAndWhenTheClockIsPutBack(t *testing.T) {
	c := newClockwork(map[string]int64{"old": 50, "a": 200, "b": 300})
	want := func(now int64, keys ...string) {
		t.Helper()
		if got := c.tick(now); !slices.Equal(got, keys) {
			t.Errorf("at %d: %v, want %v", now, got, keys)
		}
	}
	want(199)
	want(200, "a")
	want(150, "a")
	want(250, "a")
	c.store["rejoined"] = 280
	c.Reset()
	want(260)
	want(1000, "b", "rejoined")
}

func TestMoreDeadlinesThanFitAreFoundAgain(t *testing.T) {
	const count, steps = 40_000, 10
	store := map[string]int64{}
	for i := range count {
		store[fmt.Sprintf("%0900d", i)] = int64(1001 + i)
	}
	c := newClockwork(store)
	c.tick(1000)
	for step := range steps {
		if got := len(c.tick(int64(1000 + (step+1)*count/steps))); got != count/steps || c.deadlines.bytes > maxDeadlineBytes {
			t.Fatalf("step %d: %d keys, and %d bytes held", step, got, c.deadlines.bytes)
		}
	}
	if c.searches < 2 {
		t.Error("they all fitted")
	}
}

func TestAWatcherRestsForTheBusyOnesAndNotTheIdle(t *testing.T) {
	h := NewHub()
	var watchers []*Watcher
	for range 5000 {
		w, _ := subscribe(t, h, "crane/", "", api.EventReady)
		watchers = append(watchers, w)
	}
	// restAmong has some watchers rest at once, and returns how long the last of them does.
	var restAmong func(busy []*Watcher, took time.Duration) time.Duration
	restAmong = func(busy []*Watcher, took time.Duration) (last time.Duration) {
		busy[0].Rest(took, func(rest time.Duration) {
			if last = rest; len(busy) > 1 {
				last = restAmong(busy[1:], took)
			}
		})
		return last
	}
	const took = 40 * time.Microsecond
	if rest, round := restAmong(watchers, took), 5000*took; rest < round*28/10 || rest > round*3 {
		t.Errorf("they rest for %v, and a round of events takes %v", rest, round)
	}
	if rest := restAmong(watchers[:3], took); rest != minRest {
		t.Errorf("with three that are busy, they rest for %v", rest)
	}
	if rest := restAmong(watchers, time.Minute); rest > 3*time.Second {
		t.Errorf("clients that are slow to read make all rest for %v", rest)
	}
}
