// Package bench plays Tideline's main job against real nodes, times it, and
// checks every answer. It knows a node only by its command line and its HTTP
// API, so any two builds can be compared. docs/bench.md is the user's guide.
//
// A run has one goroutine for each depot, on one machine or spread over many.
// Each of them starts its own node behind its own link (package link), and
// follows the same script (script.go), keeping in step with the others through
// package meeting. The script ages the swarm, cuts depots off, plays hours of
// writes, and heals the links under load.
//
// Answers are checked in three ways:
//
//  1. Each read is held to what the reading depot has had acknowledged (book.go).
//  2. A sample of documents and bookings is traced through every acknowledged
//     write at every depot, and judged at the end (trace.go, booking.go).
//  3. An audit reads every document, sums every counter, and compares the
//     nodes' digests (audit.go).
//
// A run also says whether its machines were the limit (saturation.go), and goes
// on if some of them are lost (loss.go). It says where the time went (where.go), and
// can be stopped early (ending.go).
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/gauge"
	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/bench/meeting"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A Scenario says what is played. It must be the same on every machine.
type Scenario struct {
	Spec workload.Spec `json:"spec"`
	Link link.Shape    `json:"link"`
	// Untold keeps the links' speed from the nodes. Download has another program fetch through each link, from just before the heal.
	Untold   bool `json:"untold"`
	Download bool `json:"download"`
	// AgeHours is how much history the swarm is given before the outage.
	AgeHours int `json:"age_hours"`
	// Condense plays the age, and the outage's hours before the last, by fewer writes that leave the same epochs.
	Condense bool `json:"condense"`
	// Slices divides the stretch before the heal, where depots share their keys. Each slice spreads before the next is played.
	// Otherwise every depot's last value of a field races all the others, and an early compaction keeps them all. See journal 830.
	Slices int `json:"slices"`
	// Earlier counts the heals that the swarm has had, and FirstHour is the workload's hour in which depots leave. The run sets both.
	Earlier   int `json:"earlier"`
	FirstHour int `json:"first_hour"`

	Outage Outage `json:"outage"`
	// Away is how many depots are cut off. A Split ignores it.
	Away int `json:"away"`
	// Hours is how long the outage lasts. The others compact once in each hour.
	Hours int `json:"hours"`
	// Moment is how far into an epoch the outage begins and ends, from 0 to 1.
	Moment float64 `json:"moment"`
	// BookingsEvery makes the played hours take one in so many of the contend
	// workload's steps. Each depends on the last, so they have no net effect to send.
	BookingsEvery int `json:"bookings_every"`
	// FoldedBookingsEvery, unless it is zero, takes its place in the hours that an epoch takes before
	// the heal. Their bookings are in no backlog, and nearly all have been released by then.
	FoldedBookingsEvery int `json:"folded_bookings_every"`
	// RealRateFor is how long after each cut bookings come at their real rate. A node counts all that it writes as sent
	// until it finds its links dead. In those seconds a depot would otherwise play twenty minutes.
	RealRateFor time.Duration `json:"real_rate_for_ns"`
	// ImportBytes is the size of a bulk import that one depot takes while it is cut off.
	ImportBytes int64 `json:"import_bytes"`

	// Flap takes the returning depots' links up and down after the heal.
	Flap bool `json:"flap"`
	// Kill kills and restarts some nodes after the heal.
	Kill bool `json:"kill"`
	// Wipe has one depot that stayed go silent after the heal, and return with an empty disk.
	Wipe bool `json:"wipe"`
	// Replies has the depots that stayed edit a document that each returning one created, as soon as it shows.
	Replies bool `json:"replies"`
	// Takeover has a depot that stayed claim documents which those that are away still think they hold.
	Takeover bool `json:"takeover"`
	// WrongClocks has one depot in five run [Machine.SkewedBinary].
	WrongClocks bool `json:"wrong_clocks"`
	// Hubs, unless it is 0, is how many depots can be dialled. They have fast links.
	Hubs int `json:"hubs"`
	// HubsMbit, unless it is 0, is the speed of all their links together.
	HubsMbit int64 `json:"hubs_mbit"`
	// Leaves is how many of the depots are leaves, at a Pace. The rest then have fast links.
	Leaves int           `json:"leaves"`
	Pace   time.Duration `json:"pace_ns"`
	// Behind cuts one full node off too, which is the first upstream of the leaves that are.
	Behind bool `json:"behind"`
	// Stopped stops the writes just before the heal.
	Stopped bool `json:"stopped"`
	// HalfCore pauses each node for half of the time, from just before the heal.
	HalfCore bool `json:"half_core"`
	// Apps adds an index, and a client of the change feed at each depot.
	Apps bool `json:"apps"`
	// Join ends the run by emptying the last depot's disk, and timing its join.
	Join bool `json:"join"`

	// Margin is how long the load runs before the heal, and again after convergence.
	Margin time.Duration `json:"margin_ns"`
	// CompactAfter, unless it is 0, has the load run so long once all have converged, and the swarm then compact under it.
	CompactAfter time.Duration `json:"compact_after_ns"`
	// FaultsFor is how long after the heal links flap and nodes are killed.
	FaultsFor time.Duration `json:"faults_for_ns"`
	// Patience bounds each wait for the swarm.
	Patience time.Duration `json:"patience_ns"`
	// FalseAckEvery tests the benchmark itself. Unless it is 0, one in so many of
	// the last depot's live writes is acknowledged without reaching the node.
	FalseAckEvery int `json:"false_ack_every"`
}

// A Machine says how this machine takes part.
type Machine struct {
	// Hosts lists all the machines, or is empty if this is the only one.
	// Depots are dealt to them in turn. See [site.machineOf].
	Hosts []string
	Self  int // this machine's place among Hosts
	// Port is the first of those that the machines use: one for each that may hold the meeting, and then one for each depot.
	Port int
	// Silence is how long a machine may go unheard before the others go on without it.
	Silence time.Duration

	// Stop, once it is closed on any machine, ends the load on all. They then audit the nodes that answer, within WindUp.
	Stop   <-chan struct{}
	WindUp time.Duration
	// Deadline, if set, is when the run must be over. It stops itself in time for that.
	Deadline time.Time

	Binary       string
	SkewedBinary string   // a build whose clock is wrong
	ServeArgs    []string // added to each node's command line
	// CPUs, if set, holds this machine's nodes to one processor each, in turn.
	CPUs []int
	// LoadCPUs, if set, holds this whole process to some others. See [Machine.DivideCPUs].
	LoadCPUs []int

	DataDir string // an empty folder for the nodes' data
	OutDir  string // for their logs and profiles
	// ImportsDir, if set, keeps the imported documents for later runs of the same build.
	ImportsDir string
	// SharePacks has this machine's nodes share the first epoch's files, which never change.
	// That saves disk, but is kinder than the target, as they share those files' cache too.
	SharePacks bool
	// Profile saves profiles of the return on one depot that stayed and one that left.
	Profile  bool
	Progress io.Writer
}

// A site is the part of a run that the depots on one machine share.
type site struct {
	Scenario // the first, for what all have in common
	Machine
	scenarios []Scenario
	work      *workload.Workload
	gauge     *gauge.Gauge
	began     time.Time
	fixedWork time.Duration // see [MachineRecord]
	// abandon ends the work of all these depots, when one of their nodes has crashed.
	abandon context.CancelCauseFunc
	until   ending

	planning sync.Mutex
	plans    []*plan // one for each heal so far
	planners sync.WaitGroup
}

// Run plays this machine's part of one or more outages, which befall one swarm in turn. The first machine that is left is given each
// Result as soon as it is known. An error means that no more could be measured; a Result says what the swarm got wrong.
func Run(ctx context.Context, scenarios []Scenario, machine Machine, give func(*Result)) error {
	scenario := scenarios[0]
	work, err := workload.New(scenario.Spec)
	if err == nil {
		err = errors.Join(validateAll(scenarios), os.MkdirAll(machine.OutDir, 0o755))
	}
	if err != nil {
		return err
	}
	if scenario.RealRateFor > 0 && !work.Contended() {
		return errors.New("only bookings can come at their real rate after a cut, since other writes are planned ahead")
	}
	if len(machine.Hosts) == 0 {
		machine.Hosts = []string{"127.0.0.1"}
		machine.Port = 0
		machine.Silence = time.Hour // a stall must not part a process from itself
	}
	if machine.Silence < time.Second {
		return errors.New("a machine must be allowed at least a second of silence")
	}
	if machine.Self < 0 || machine.Self >= len(machine.Hosts) || len(machine.Hosts) > scenario.Spec.Depots {
		return errors.New("this machine must be one of the hosts, and each host needs a depot")
	}
	allowed, err := allowedCPUs()
	if err != nil {
		return err
	}
	nodeCPUs, loadCPUs := machine.CPUs, machine.LoadCPUs
	if len(nodeCPUs) == 0 {
		nodeCPUs = allowed
	}
	if len(loadCPUs) == 0 {
		loadCPUs = allowed
	}
	s := &site{Scenario: scenario, scenarios: scenarios, Machine: machine, work: work, gauge: gauge.New(nodeCPUs, loadCPUs), began: time.Now()}
	s.fixedWork = gauge.TimeFixedWork()
	return s.run(ctx, give)
}

func (s *site) run(ctx context.Context, give func(*Result)) error {
	defer s.planners.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !s.Deadline.IsZero() {
		// If even the records cannot be collected in time, each machine saves its own in what is left.
		defer time.AfterFunc(time.Until(s.Deadline)-s.WindUp/40, cancel).Stop()
	}
	subject, err := json.Marshal(s.scenarios)
	if err != nil {
		return err
	}
	terms := meeting.Terms{Depots: s.Spec.Depots, Subject: string(subject), Silence: s.Silence}
	var mu sync.Mutex
	var firstErr error
	fail := func(err error) {
		mu.Lock()
		defer mu.Unlock()
		// That the meeting has ended is only a consequence of some other error.
		if err != nil && (firstErr == nil || errors.Is(firstErr, meeting.ErrEnded)) {
			firstErr = err
			cancel()
		}
	}

	var hosts []string
	for machine := range min(meetingHosts, len(s.Hosts)) {
		hosts = append(hosts, net.JoinHostPort(s.Hosts[machine], strconv.Itoa(s.Port+machine)))
	}
	stopHosting := func() {}
	if s.Self < len(hosts) {
		listener, err := net.Listen("tcp4", s.listenAddr(s.Self))
		if err != nil {
			return err
		}
		if s.Port == 0 {
			hosts[0] = listener.Addr().String()
		}
		var gone []int
		for earlier := range s.Self {
			gone = append(gone, s.depotsOn(earlier)...)
		}
		var hosting sync.WaitGroup
		hosting.Go(func() { fail(meeting.Host(ctx, listener, terms, gone, s.tellOfWait)) })
		stopHosting = func() {
			_ = listener.Close() // the host may have closed it
			hosting.Wait()
		}
	}

	var working context.Context
	working, s.abandon = context.WithCancelCause(ctx)
	defer s.abandon(nil)
	s.until = newEnding(working, s.WindUp)
	go s.stopInTime()
	var running sync.WaitGroup
	for _, index := range s.depotsOn(s.Self) {
		running.Go(func() {
			seat := meeting.Join(ctx, hosts, index, terms)
			defer seat.Close()
			fail(runDepot(s.until.audit, s, index, seat, give))
		})
	}
	running.Wait()
	stopHosting()
	return firstErr
}

// tellOfWait shows how a long step is going. For the step "converge", that is how many have converged.
func (s *site) tellOfWait(step string, done int, awaited []int) {
	const mostNamed = 8
	s.tell("    %s: %d of %d are done; not %v", step, done, done+len(awaited), awaited[:min(len(awaited), mostNamed)])
}

// meetingHosts is how many machines can hold the meeting, each if those before it are lost.
const meetingHosts = 3

// listenAddr returns where to listen for other machines, on the nth of the run's ports.
func (s *site) listenAddr(nth int) string {
	if s.Port == 0 {
		return "127.0.0.1:0"
	}
	return fmt.Sprint(":", s.Port+nth)
}

// sleep waits, and reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// An activity is a set of goroutines that stop together.
type activity struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func newActivity(ctx context.Context) *activity {
	a := new(activity)
	a.ctx, a.cancel = context.WithCancel(ctx)
	return a
}

// end may be called twice, or on nil.
func (a *activity) end() {
	if a != nil {
		a.cancel()
		a.Wait()
	}
}
