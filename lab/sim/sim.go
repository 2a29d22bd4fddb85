// Package sim puts whole swarms through seeded histories of load and faults,
// and checks the five promises throughout.
//
// Every depot is a real [replica.Replica] on a simulated network, clock and
// disk. A history runs on one goroutine and draws every choice from its seed,
// so it replays exactly. It has two parts. First clients write and read while
// faults strike; then all faults end, and the swarm must settle.
//
//	depot.go   a machine: starting, stopping, and watching its replica
//	jobs.go    its background work, interleaved with everything else
//	disk.go    its disk, which can stop the machine at any chosen step
//	faults.go  what a swarm must survive in any amount
//	network.go the same, on the links
//	ambush.go  the same, aimed at the middle of a vote or a rejoin
//	upgrade.go depots that move from the previous release, one at a time
//	harm.go    loss of what a disk had synced, which is rationed
//	damage.go  the same, of single files, and what it may cost
//	givenup.go writes that damage took, and that turn up elsewhere
//	client.go  the workload
//	model.go   what any depot should show, given its epoch and its clock
//	check.go   the promises, checked at every answer
//	reads.go   every read, against the model
//	absent.go  convergence while one depot is still away
//	settle.go  convergence, and the last audit
//	account.go every write accounted for, without the model
//	marks.go   the rare paths that histories have reached
//
// docs/testing.md says how to run it, and what it cannot see.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/model"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Result is the outcome of one history.
type Result struct {
	// Err says which promise was broken, and how.
	Err error
	// Hash covers every frame sent and every answer to a write, with their times.
	Hash    uint64
	Marks   Marks
	Elapsed time.Duration // simulated
	tale    tale
}

// Run plays the history that a seed names. Trace, if not nil, gets its story.
func Run(seed uint64, trace io.Writer) Result {
	return play(seed, trace, (*swarm).history)
}

// history founds a swarm, loads and harms it at random, and lets it settle.
func (s *swarm) history() {
	size := 12 // too many for all to be neighbours
	if !s.oneIn(100) {
		size = 3 + s.rng.IntN(3)*s.rng.IntN(3)
	}
	if s.upgrades {
		s.beginOnThePreviousRelease(size)
	}
	s.drawHomecomings()
	s.found(size)
	s.startClients()
	s.startFaults()
	length := s.between(10*time.Second, 30*time.Second)
	if s.oneIn(25) {
		length *= 4
	}
	if s.upgrades {
		s.startUpgrades(length)
	}
	s.planReturn(length)
	s.world.Run(length)
	s.settle()
	s.checkTheUpgradeEnded()
}

// swarm is one history in progress.
type swarm struct {
	// books says that clients mostly claim keys and release them, so that many claims are spent.
	books                      bool
	siftSpentAt, commonNotices int
	copied                     clock.Vector // the changes that were on their own disks when those were copied

	world     *simnet.World
	rng       *rand.Rand
	depots    []*depot // those not destroyed
	disks     int      // made so far
	model     reference
	rules     model.History
	tale      tale // its writes and epochs, to be retold if they break a rule
	aside     keptAside
	decisions map[uint64]epoch.ID
	path      simnet.Path
	// compactEvery is the depots' timer; at zero, only clients compact.
	compactEvery time.Duration
	homecomings  homecoming.Options
	hubs         int // if not zero, how many depots can be dialled; the rest are behind NAT
	// deadlines says that any kind of edit may have a time to live. Otherwise only leases do.
	deadlines bool
	// wrongClockIn is the last epoch that may have been agreed while some wall clock was wrong.
	wrongClockIn uint64
	roomy        bool // gives transfers their real sizes. With the usual tiny ones, a megabyte takes minutes
	slowDisks    bool // hold up jobs: see [jobs]
	// upgrades says that the history begins on the previous release, and unupgraded names the depots that still run it.
	upgrades    bool
	unupgraded  map[string]bool
	firstFormat epoch.Format // the newest that those may build

	homecomingCuts homecomingCuts

	// moreFaults are kinds that a test adds.
	moreFaults []func(*depot)

	faults   faults
	harm     harm
	clients  clients
	workload workload
	// settling ends the faults and the workload.
	settling bool
	healedAt time.Duration

	trace io.Writer
	hash  *xxh3.Hasher
	marks Marks
}

// violation is a broken promise. It travels as a panic, since most are noticed
// deep inside a replica's callback.
type violation struct{ error }

func play(seed uint64, trace io.Writer, story func(*swarm)) (r Result) {
	s := newSwarm(seed, trace)
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			r.Err = p.error
		default:
			r.Err = fmt.Errorf("at %v: panic: %v\n%s", s.now(), p, debug.Stack())
		}
		r.Hash, r.Marks, r.Elapsed = s.hash.Sum64(), s.marks, s.now()
		r.tale = s.tale
	}()
	story(s)
	return r
}

func newSwarm(seed uint64, trace io.Writer) *swarm {
	s := &swarm{copied: clock.Vector{}, books: seed%5 == 3, siftSpentAt: 1 + int(seed%3), commonNotices: 1, rng: rand.New(rand.NewPCG(seed, 1)), trace: trace, hash: xxh3.New(), marks: Marks{}, model: newReference(), decisions: map[uint64]epoch.ID{}}
	s.aside.contents = map[segment.ID]map[segment.Serial]bool{}
	s.aside.depots = map[clock.WriterID]string{}
	s.upgrades = seed%4 == 2
	s.firstFormat = [...]epoch.Format{epoch.Format8, epoch.Format9, epoch.Format10, epoch.Format10}[seed/4%4]
	s.clients.untraceable, s.clients.postponed = map[string]bool{}, map[string]bool{}
	s.path = pick(s, simnet.LAN, simnet.LAN, simnet.LEO, simnet.LEO, simnet.GEO)
	s.compactEvery = pick(s, 0, 0, 3*time.Second, 10*time.Second)
	s.world = simnet.NewWorld(seed, simnet.Config{
		TickEvery: pick(s, host.TickEvery, 50*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond),
		// Slow jobs open wide the gaps between deciding, doing and hearing of it.
		JobTime: pick(s, 2*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond),
	})
	var stamp []byte
	s.world.Alter = func(from, _ *simnet.Node, f host.Frame) host.Frame {
		stamp = wire.AppendUint64(wire.AppendUint64(stamp[:0], uint64(s.now())), xxh3.Hash(f.Body))
		_, _ = s.hash.Write(stamp) // a hash never fails
		return s.garble(f)
	}
	return s
}

func (s *swarm) now() time.Duration { return s.world.Elapsed() }

// failf ends the history.
func (s *swarm) failf(format string, args ...any) {
	panic(violation{fmt.Errorf("at %v: %s", s.now().Round(time.Millisecond), fmt.Sprintf(format, args...))})
}

func (s *swarm) tracef(format string, args ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%8.3f %s\n", s.now().Seconds(), fmt.Sprintf(format, args...))
	}
}

// repeat calls f at random, about every period, until the swarm is settling.
func (s *swarm) repeat(period time.Duration, f func()) {
	s.after(s.between(0, 2*period), func() {
		f()
		s.repeat(period, f)
	})
}

// after calls f once d has passed, unless the swarm is settling by then.
func (s *swarm) after(d time.Duration, f func()) {
	s.world.After(d, func() {
		if !s.settling {
			f()
		}
	})
}

func (s *swarm) oneIn(n int) bool { return s.rng.IntN(n) == 0 }

func (s *swarm) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.rng.Int64N(int64(most-least)+1))
}

// spell is how long a fault lasts: as likely an instant as most of a history.
func (s *swarm) spell() time.Duration {
	return s.between(0, pick(s, 300*time.Millisecond, 3*time.Second, 8*time.Second, 25*time.Second))
}

func pick[T any](s *swarm, among ...T) T { return among[s.rng.IntN(len(among))] }
