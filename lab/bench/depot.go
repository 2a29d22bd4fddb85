package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/bench/meeting"
)

// A depot is one node, its link and its clients.
type depot struct {
	*site
	// Scenario is that of the present outage. It changes only while the script's goroutine is the depot's only one.
	Scenario
	index  int
	ctx    context.Context // ends if the run is interrupted or out of time, or a node on this machine crashes
	seat   *meeting.Seat
	port   *link.Port
	http   *http.Client
	api    *client.Client // never retries, so that no refusal is hidden
	book   *book
	mirror mirror

	// These belong to the script's goroutine.
	halted    error // why the script cannot go on; all depots halt at the same step
	hour      int   // of the outage; -1 before and after it
	marks     int   // how many each depot has written
	loaded    bool  // the writes are running at their real rate, so nothing should disturb the clients
	savedAt   time.Time
	plan      *plan
	runsAhead bool // see [depot.runAhead]
	player    *activity
	playerErr error // read it only once the player has ended
	observer  *activity
	beacons   *activity
	readers   *activity
	writers   *activity

	// next is the number of the depot's next write. The script hands it to the
	// load, and takes it back when that ends.
	next int64

	// replied lists the notices that the depot has edited. The return hands it to the audit.
	replied []string

	process atomic.Pointer[Process]
	// upSince is when the node last came back from being stopped on purpose, in
	// Unix nanoseconds. Requests that were due before then may fail.
	upSince    atomic.Int64
	requests   atomic.Uint32 // counts the writes, to name them
	liveWrites atomic.Int64

	mu       sync.Mutex
	phase    Phase
	record   *Record
	seen     sighting
	awaited  awaited
	epoch    uint64     // the newest that any read has come from
	cutOffAt time.Time  // when it lost its majority; zero while it has one
	held     []*Booking // oldest first
	ousted   map[int64]*Booking
	watched  watched
	lags     []heldLags // by the depot whose writes were late
	// longestWait is for the next Sample.
	longestWait time.Duration
}

// runDepot follows the script, once for each scenario. If the depot leads at the end of one, it gives the Result.
func runDepot(ctx context.Context, s *site, index int, seat *meeting.Seat, give func(*Result)) error {
	port, err := link.Open(index, s.listenAddr(meetingHosts+index))
	if err != nil {
		return err
	}
	defer port.Close()
	transport := &http.Transport{DialContext: port.Dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute}
	transport.DisableCompression = true // a client beside its node has no use for it
	defer transport.CloseIdleConnections()

	d := &depot{
		site: s, Scenario: s.scenarios[0], index: index, ctx: ctx, seat: seat, port: port, hour: -1,
		http: &http.Client{Transport: transport}, book: newBook(s.work, index), record: newRecord(), ousted: map[int64]*Booking{},
		lags: make([]heldLags, s.Spec.Depots),
	}
	d.api = client.New(apiAddr, client.WithHTTPClient(d.http), client.WithRetryFor(0))
	defer d.stopNode(false)
	relaying := newActivity(ctx)
	relaying.Go(func() { d.relayStop(relaying.ctx) })
	defer relaying.end()
	for i, scenario := range s.scenarios {
		if i == 0 {
			d.begin()
		} else {
			d.beginAgain(scenario)
		}
		d.script()
		isLast := d.anyone("agree to go on", d.until.stopped() || d.record.Absence != nil)
		records, err := d.collect()
		if len(records) > 0 {
			give(newResult(d.Scenario, records))
		}
		if err != nil || d.halted != nil || isLast {
			return err
		}
	}
	return nil
}

// collect ends the depot's clients, and returns all the records to the depot that leads.
func (d *depot) collect() (map[int]*Record, error) {
	if d.halted != nil {
		d.save(d.phase.String())    // at once, as whoever interrupts a run may soon kill it
		d.abandon(context.Canceled) // so that writes to a stalled node are not sent again
	}
	for _, a := range []*activity{d.player, d.writers, d.readers, d.beacons, d.observer} {
		a.end()
	}
	d.countHeldLags()
	if errors.Is(d.halted, meeting.ErrEnded) {
		return nil, d.halted
	}
	if d.halted != nil {
		d.record.Halted = d.halted.Error()
	}
	d.save("")
	return meeting.Collect(d.seat, "collect the records", d.record)
}

// step has every depot do something, and waits for them all. If any fails, all
// halt: this and later steps then do nothing.
func (d *depot) step(name string, do func() error) {
	if d.halted != nil {
		return
	}
	var problem string
	err := do()
	if d.abandonIfStoppedSoon(); err == nil && errors.Is(context.Cause(d.ctx), errStoppedSoon) {
		err = errStoppedSoon
	}
	if err != nil {
		if d.ctx.Err() != nil {
			err = context.Cause(d.ctx)
		}
		problem = fmt.Sprintf("%s: depot %d: %v", name, d.index, err)
	}
	problems := share(d, name, problem)
	for _, depot := range slices.Sorted(maps.Keys(problems)) {
		if p := problems[depot]; p != "" && d.halted == nil {
			d.say("halting: %s", p)
			d.halted = errors.New(p)
		}
	}
	if !d.loaded && time.Since(d.savedAt) > saveEvery {
		d.save(name)
	}
}

// share returns a value from every depot that is present, or nothing if they have halted.
func share[T any](d *depot, name string, value T) map[int]T {
	if d.halted != nil {
		return nil
	}
	var all map[int]T
	all, d.halted = meeting.Share(d.seat, name, value)
	d.noteLosses(name)
	return all
}

// greatest returns the greatest of the values that the depots give.
func (d *depot) greatest(name string, value int64) int64 {
	for _, other := range share(d, name, value) {
		value = max(value, other)
	}
	return value
}

// await calls check until it returns nil, and gives up when patience runs out.
func (d *depot) await(check func() error) error { return d.awaitUntil(d.ctx, check) }

func (d *depot) awaitUntil(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(d.Patience)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("after %v: %w", d.Patience, err)
		}
	}
}

// whileDown excuses the requests that fail while f has the node stopped.
func (d *depot) whileDown(f func()) {
	d.upSince.Store(math.MaxInt64)
	f()
	d.upSince.Store(time.Now().UnixNano())
}

func (d *depot) wasDown(due time.Time) bool { return due.UnixNano() < d.upSince.Load() }

// enter begins a phase. A run that has halted stays in the one that it had reached.
func (d *depot) enter(phase Phase) {
	if d.halted == nil {
		d.note(func(*Record) { d.phase = phase })
	}
}

func (d *depot) phaseNow() Phase {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.phase
}

// note changes the record under the lock.
func (d *depot) note(change func(*Record)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(d.record)
}

// broke records that the swarm broke a rule. The caller must not hold mu.
func (d *depot) broke(rule Rule, format string, args ...any) {
	d.mu.Lock()
	d.record.Broken.add(rule, "depot %d at %s, %v: %s", d.index, time.Now().Format(time.TimeOnly), d.phase, fmt.Sprintf(format, args...))
	breaches := d.record.Broken[rule]
	d.mu.Unlock()
	// A swarm that has stopped answering may take hours to reach the report.
	if breaches.Count == 1 {
		d.tell("BROKEN %s: %.300s", rule, breaches.Examples[0])
	}
}

func (d *depot) say(format string, args ...any) {
	if d.halted == nil && d.leads() {
		d.tell(format, args...)
	}
}

// tell writes a line of this machine's progress.
func (s *site) tell(format string, args ...any) {
	fmt.Fprintf(s.Progress, "%6.1fs  %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}
