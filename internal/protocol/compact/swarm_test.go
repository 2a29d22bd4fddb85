package compact

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// scale picks a test's size. TIDELINE_LONG=1 asks for the large one.
func scale(quick, long int) int {
	if os.Getenv("TIDELINE_LONG") != "" {
		return long
	}
	return quick
}

// swarm is a simulated network of depots. It fails the test if an epoch gets
// two successors, or one that nobody holds.
type swarm struct {
	*simnet.Swarm[*depot]
	t     testing.TB
	every time.Duration

	removed   string
	protocol9 bool // is what the roster says of every depot

	snapshots map[epoch.ID]epoch.Plan
	chain     []epoch.ID // committed, from number 1
}

// depot runs a Compact over a fake store, and stands in for mesh, live sync and
// rejoin with the least that will do.
type depot struct {
	*simnet.Node
	unnoticed int // of the depots that are away
	swarm     *swarm
	index     int
	peers     []*depot // that it dials

	foldTime time.Duration
	// fetchTime, if set, has it fetch beside a slow fold. Otherwise a fetch takes as long as a fold.
	fetchTime  time.Duration
	faulty     bool // its folds give the wrong hash
	inexact    bool // its folds fail
	catchingUp bool
	// stays keeps it from any newer epoch, and fetchedAhead is a snapshot that it keeps all the same.
	stays        bool
	fetchedAhead epoch.ID

	uplinkBusy bool          // so no cut has left it
	newcomer   string        // whom it would seat beside the members
	objects    bool          // to any change of seats
	fetchSteps int           // each takes a second
	skew       time.Duration // of its wall clock

	// These survive a restart.
	fs      *memfs.FS
	epoch   epoch.ID
	genesis epoch.Hash
	clock   clock.Vector
	shelf   map[epoch.ID]bool

	compact *Compact
	writer  clock.WriterID
	links   map[host.Link]string
	target  epoch.ID // committed, and to be adopted once held

	folds, fetches, pins int
	fetched              int64
	adoptedAt, foldEnds  time.Duration
}

func newSwarm(t testing.TB, seed uint64, size int, path simnet.Path, every time.Duration) *swarm {
	s := &swarm{Swarm: simnet.NewSwarm[*depot](t, seed, simnet.Config{Path: path}), t: t, every: every}
	first := epoch.ID{Number: 1, Hash: epoch.Hash{byte(seed), 1}}
	for i := range size {
		name := fmt.Sprintf("depot-%03d", i)
		d := &depot{
			Node: s.AddNode(name, name), swarm: s, index: i, foldTime: 30 * time.Millisecond,
			fs: memfs.New(seed), epoch: first, genesis: first.Hash, shelf: map[epoch.ID]bool{},
			writer: clock.WriterID(s.Rand().Uint64()),
		}
		d.clock = clock.Vector{d.writer: 1}
		s.Members = append(s.Members, d)
	}
	for i, d := range s.Members {
		d.peers = s.Members[:i]
		if size > 9 { // a ring and three chords: eight neighbours on average
			d.peers = []*depot{s.Members[(i+1)%size]}
			for len(d.peers) < 4 {
				if p := s.Members[s.Rand().IntN(size)]; p != d {
					d.peers = append(d.peers, p)
				}
			}
		}
	}
	s.chain, s.snapshots = []epoch.ID{first}, map[epoch.ID]epoch.Plan{first: {Voters: s.Members[0].NextVoters()}}
	s.sync()
	for _, d := range s.Members {
		d.boot()
	}
	s.Run(100*time.Millisecond + 8*path.Delay)
	return s
}

// sync gives every depot every change.
func (s *swarm) sync() {
	all := clock.Vector{}
	for _, d := range s.Members {
		all.Merge(d.clock)
	}
	for _, d := range s.Members {
		d.clock = all.Clone()
	}
}

func (s *swarm) slowFolds(least, most time.Duration) {
	for _, d := range s.Members {
		d.foldTime = least + time.Duration(s.Rand().Int64N(int64(most-least)+1))
	}
}

func (d *depot) Describe() string {
	return fmt.Sprintf("running=%v at %s: %+v", d.Running(), d.epoch, d.compact.Status())
}

func (s *swarm) awaitEpoch(number uint64, limit time.Duration) {
	s.t.Helper()
	s.Await(fmt.Sprint("epoch ", number), limit, s.Members, func(d *depot) bool { return !d.Running() || d.epoch.Number >= number })
}

func (s *swarm) sum(of func(*depot) int) (n int) {
	for _, d := range s.Members {
		n += of(d)
	}
	return n
}

func folds(d *depot) int     { return d.folds }
func fetches(d *depot) int   { return d.fetches }
func pins(d *depot) int      { return d.pins }
func bytesSent(d *depot) int { return int(d.Sent[host.TopicCompact]) }

func (d *depot) boot() {
	var err error
	if d.compact, err = New(d, Config{Name: d.Name, Writer: d.writer, Every: d.swarm.every, Wall: d.wall, Genesis: func() epoch.Hash { return d.genesis }}, d.fs, d); err != nil {
		d.swarm.t.Fatal(err)
	}
	d.links, d.target, d.pins = map[host.Link]string{}, epoch.ID{}, 0
	d.collect()
	d.compact.SetReady(!d.stays)
	d.adopt(d.epoch)
	d.Start(d)
	for _, p := range d.peers {
		d.dial(p.Addr)
	}
}

func (d *depot) powerOff() {
	d.Kill()
	d.fs.Heal()
	d.fs.Crash()
}

func (d *depot) restart() {
	if d.Running() {
		d.powerOff()
	}
	d.writer = clock.WriterID(d.Rand().Uint64())
	d.boot()
}

func (d *depot) write() { d.clock[d.writer]++ }

// answer is the outcome of a request.
type answer struct {
	id   epoch.ID
	err  error
	done bool
}

func (d *depot) request() *answer {
	a, want := &answer{}, d.Clock()
	d.compact.Request(func(id epoch.ID, err error) {
		if a.done || err == nil && !d.swarm.snapshots[id].Cut.Includes(want) {
			d.swarm.t.Errorf("%s: answered twice, or with %s which lacks its changes", d.Name, id)
		}
		*a = answer{id, err, true}
	})
	return a
}

func (a *answer) given() bool { return a.done }

func (d *depot) adopt(id epoch.ID) {
	snap := d.swarm.snapshots[id]
	d.epoch, d.adoptedAt = id, d.swarm.Elapsed()
	d.clock.Merge(snap.Cut)
	for _, link := range slices.Sorted(maps.Keys(d.links)) {
		d.announce(link)
	}
	d.compact.SetEpoch(id, snap)
}

// collect deletes every candidate that may be deleted, as soon as it may.
func (d *depot) collect() {
	maps.DeleteFunc(d.shelf, func(id epoch.ID, _ bool) bool {
		return id != d.epoch && id != d.target && id != d.fetchedAhead && !d.compact.Needs(id)
	})
}

func (d *depot) dial(addr string) { d.links[d.Dial(addr, host.Live)] = addr }
func (d *depot) announce(link host.Link) {
	d.Send(link, host.Frame{Topic: host.TopicMesh, Body: d.epoch.Append(nil)})
}

func (d *depot) Tick() {
	d.compact.Tick()
	if d.target.Number > d.epoch.Number && (d.compact.folding == nil || d.fetchTime > 0) && (d.shelf[d.target] || d.available(d.target)) {
		d.shelf[d.target] = true
		d.adopt(d.target)
	}
	d.collect()
}

func (d *depot) LinkUp(link host.Link, p host.Peer) {
	if !p.Dialled {
		d.links[link] = ""
	}
	d.announce(link)
}

func (d *depot) LinkDown(link host.Link) {
	if addr := d.links[link]; addr != "" {
		d.After(200*time.Millisecond, func() { d.dial(addr) })
	}
	delete(d.links, link)
	d.compact.DropNeighbour(link)
}

func (d *depot) Receive(link host.Link, f host.Frame) {
	if f.Topic == host.TopicMesh {
		id := epoch.ReadID(wire.NewReader(string(f.Body)))
		if id.Number > d.target.Number && !d.stays {
			d.target = id
		}
		d.compact.SetNeighbour(link, id)
	} else if err := d.compact.Receive(link, f.Body); err != nil {
		d.swarm.t.Errorf("%s: %v", d.Name, err)
	}
}

func (d *depot) Clock() clock.Vector    { return d.clock.Clone() }
func (d *depot) Holds(id epoch.ID) bool { return d.shelf[id] }

func (d *depot) MaySeat([]epoch.Voter) bool { return !d.objects }

func (d *depot) SparesRenewals(_ epoch.Plan, done func(bool)) { done(true) }

func (d *depot) HasLeft(clock.Vector) bool { return !d.uplinkBusy }
func (d *depot) Reserve(epoch.Plan)        {}

func (d *depot) Removed(name string) bool { return d.swarm.removed == name }

func (d *depot) HeedsMarks(string) bool { return !d.swarm.protocol9 }

func (d *depot) Away() (names []string) {
	for _, o := range d.swarm.Members {
		if !o.Running() || !d.swarm.Reaches(o.Node, d.Node) {
			names = append(names, o.Name)
		}
	}
	return names[d.unnoticed:]
}

func (d *depot) NextVoters() (voters []epoch.Voter) {
	for _, o := range d.swarm.Members {
		voters = append(voters, epoch.Voter{Name: o.Name, Writer: o.writer})
	}
	if d.newcomer != "" {
		voters = append(voters, epoch.Voter{Name: d.newcomer})
	}
	return voters
}

func (d *depot) NextFormat() epoch.Format { return 0 }

func (d *depot) wall() time.Time { return d.swarm.trueTime().Add(d.skew) }

func (s *swarm) trueTime() time.Time { return time.UnixMilli(1_800_000_000_000).Add(s.Elapsed()) }

func (d *depot) Pin() func() {
	d.pins++
	return func() { d.pins-- }
}

func (d *depot) Fold(plan epoch.Plan, done func(epoch.ID, error)) {
	cut := plan.Cut
	if !d.clock.Includes(cut) || !cut.Includes(d.swarm.snapshots[d.epoch].Cut) {
		d.swarm.t.Errorf("%s: asked to fold a cut beyond its clock or short of its epoch", d.Name)
	}
	d.folds++
	d.foldEnds = d.swarm.Elapsed() + d.foldTime
	manifest := wire.AppendBool(epoch.AppendVoters(cut.Append(epoch.AppendTime(d.epoch.Append(nil), plan.Time)), plan.Voters), d.faulty)
	id := epoch.ID{Number: d.epoch.Number + 1, Hash: sha256.Sum256(manifest)}
	d.After(d.foldTime, func() {
		if d.inexact {
			done(epoch.ID{}, errors.New("a run straddles the cut"))
			return
		}
		d.shelf[id], d.swarm.snapshots[id] = true, plan
		done(id, nil)
	})
}

func (d *depot) available(id epoch.ID) bool {
	return slices.ContainsFunc(d.swarm.Members, func(o *depot) bool {
		return o.shelf[id] && o.Running() && d.swarm.Reaches(o.Node, d.Node)
	})
}

func (d *depot) FoldIsSlow(limit time.Duration) bool {
	return d.fetchTime > 0 && d.foldEnds-d.swarm.Elapsed() > limit
}

func (d *depot) CatchingUp() bool { return d.catchingUp }

func (d *depot) Fetched() int64 { return d.fetched }

func (d *depot) Fetch(id epoch.ID, done func(error)) {
	d.fetches++
	var try func()
	steps := d.fetchSteps
	try = func() {
		if steps > 0 && d.available(id) {
			steps--
			d.fetched++
			d.After(time.Second, try)
		} else if d.shelf[id] = d.shelf[id] || d.available(id); d.shelf[id] {
			done(nil)
		} else if d.epoch.Number < id.Number {
			d.After(time.Second, try)
		}
	}
	d.After(cmp.Or(d.fetchTime, d.foldTime), try)
}

func (d *depot) Committed(id epoch.ID) {
	s := d.swarm
	if int(id.Number) > len(s.chain) {
		s.chain = append(s.chain, id)
		if !slices.ContainsFunc(s.Members, func(o *depot) bool { return o.shelf[id] }) {
			s.t.Errorf("nobody holds committed epoch %s", id)
		}
	}
	if other := s.chain[id.Number-1]; other != id {
		s.t.Fatalf("two successors: %s and %s", other, id)
	}
	if id.Number > d.target.Number {
		d.target = id
	}
}
