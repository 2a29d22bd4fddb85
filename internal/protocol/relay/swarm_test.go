package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// swarm is relays on a simulated network. It remembers every span written, so
// a node's store need be no more than a clock that checks what it is given.
type swarm struct {
	readsInPlace bool // its epochs are in format 9
	*simnet.Swarm[*node]
	t       testing.TB
	nodes   []*node
	keys    codectest.Keys // of every epoch
	written map[clock.WriterID][]written
	// lags counts deliveries by their delay, in lagGrain, for the changes of lagOf.
	lags  []int
	lagOf func(writer, reader *node) bool
}

// sizes are a test's settings for every node. Zero takes the default.
type sizes struct {
	TailBytes, RunBytes, ChunkBytes int
	SmallGap                        clock.Seq
}

type written struct {
	crdt.Span
	by *node
	at time.Duration
}

const lagGrain = 10 * time.Millisecond

// node is a relay, with the least of a mesh and a store around it.
type node struct {
	left clock.Seq // the last change that [Config.Streaming] was told of
	*simnet.Node
	*Relay
	swarm        *swarm
	writer       clock.WriterID
	depot        *codectest.Depot
	epoch        epoch.ID
	links        map[host.Link]string // to the neighbours' names
	clock        clock.Vector
	refuse       error // what Apply answers
	busy         bool
	ingests      bool
	beforeIngest func()
	ingest       func([]string) ([]int, error) // if set, it stands for Ingest
	noKeys       error                         // what UseKeys answers
	holdsKeys    bool
	noRuns       error     // what Runs answers
	piece        clock.Seq // if not zero, runs end at its multiples
	// A scan takes scanTime, and has room for scanRoom writers if that is set.
	scanTime time.Duration
	scanRoom int
	jobTime  time.Duration // of every other job
	scanned  bool          // by the job that is running
	blamed   int           // links closed for bad frames
}

func epochOf(number uint64) epoch.ID { return epoch.ID{Number: number, Hash: epoch.Hash{byte(number)}} }

func newSwarm(t testing.TB, seed uint64, size int, path simnet.Path, cfg sizes) *swarm {
	s := &swarm{Swarm: simnet.NewSwarm[*node](t, seed, simnet.Config{Path: path}), t: t, written: map[clock.WriterID][]written{}}
	for i := range size {
		name := fmt.Sprint("n", i)
		n := &node{
			Node: s.AddNode(name, name), swarm: s, writer: codectest.Writer(i), depot: codectest.NewDepot(i, size),
			links: map[host.Link]string{}, clock: clock.Vector{},
		}
		scheduler := transfer.New(n.Node, transfer.Config{UplinkBytesPerSec: path.UplinkBytesPerSec, BlockBytes: cfg.ChunkBytes})
		n.Relay = New(slowScans{n.Node, n}, Config{Self: n.writer, TailBytes: cfg.TailBytes, RunBytes: cfg.RunBytes, SmallGap: cfg.SmallGap, Streaming: n.noteLeaving}, n, scheduler)
		n.Start(n)
		n.swap(1, nil)
		s.nodes = append(s.nodes, n)
	}
	return s
}

func (n *node) noteLeaving(span crdt.Span) { n.left = span.To }

// slowScans is a node's host.
type slowScans struct {
	*simnet.Node
	n *node
}

func (h slowScans) Go(work func(context.Context), done func()) {
	scanned := false
	h.Node.Go(func(ctx context.Context) {
		h.n.scanned = false
		work(ctx)
		scanned = h.n.scanned
	}, func() {
		if scanned && h.n.scanTime > 0 {
			h.After(h.n.scanTime, done)
		} else if h.n.jobTime > 0 {
			h.After(h.n.jobTime, done)
		} else {
			done()
		}
	})
}

func (s *swarm) rings(count int, nodes []*node) {
	for range count {
		s.Ring(nodes)
	}
}

func (n *node) join(other *node) { n.Dial(other.Addr, host.Live) }

func (n *node) sortedLinks() []host.Link { return slices.Sorted(maps.Keys(n.links)) }

func (n *node) swap(number uint64, cut clock.Vector) {
	n.epoch = epochOf(number)
	n.clock.Merge(cut)
	n.SetEpoch(n.epoch, cut)
	for _, link := range n.sortedLinks() {
		n.hello(link)
	}
}

func (n *node) hello(link host.Link) {
	n.Send(link, host.Frame{Topic: host.TopicMesh, Body: n.epoch.Append(nil)})
}

func (n *node) Tick() {
	n.transfer.Tick()
	n.Relay.Tick()
}

// backfills counts the writers for which the node expects a run.
func (n *node) backfills() (count int) {
	for _, w := range n.writers {
		obtainable := slices.ContainsFunc(w.runs, func(u *run) bool { return u.set.Obtainable() })
		if obtainable || w.state == awaitingRun || w.state == unpacking {
			count++
		}
	}
	return count
}

func (n *node) LinkUp(link host.Link, peer host.Peer) {
	n.links[link] = peer.Name
	n.hello(link)
}

func (n *node) LinkDown(link host.Link) {
	delete(n.links, link)
	n.DropNeighbour(link)
}

func (n *node) Receive(link host.Link, f host.Frame) {
	if f.Topic == host.TopicMesh {
		n.SetNeighbour(link, n.links[link], cmp.Or(n.NewestVersion, host.NewestVersion), epoch.ReadID(wire.NewReader(string(f.Body))))
	} else if err := n.Relay.Receive(link, f.Body); err != nil {
		if n.blamed++; n.swarm.Alter == nil && n.refuse == nil {
			n.swarm.t.Errorf("%s refused a good frame: %v", n.Name, err)
		}
		n.Close(link)
	}
}

func (n *node) Clock() clock.Vector { return n.clock.Clone() }

// Ingest takes at most one run, as a store does with runs of many transactions.
func (n *node) Ingest(_ context.Context, packed []string, leastBytes int) ([]int, error) {
	if n.ingest != nil {
		return n.ingest(packed)
	}
	i := slices.IndexFunc(packed, func(run string) bool { return len(run) >= leastBytes })
	if i < 0 || !n.ingests {
		return nil, nil
	}
	run, err := codec.UnpackWith(packed[i], codectest.NewKeys{Keys: n.swarm.keys})
	if err != nil {
		return nil, err
	}
	if n.beforeIngest != nil {
		n.beforeIngest()
	}
	return []int{i}, n.Apply([]crdt.Span{run})
}

func (n *node) MayTakeRuns() bool { return !n.busy }

func (n *node) MaySendRuns() bool { return true }

func (n *node) UseKeys(_ context.Context, id epoch.ID, use func(codec.Keys)) error {
	if id != n.epoch {
		return errors.New("it has swapped")
	}
	n.holdsKeys = true
	if n.noKeys != nil {
		use(codectest.Keys{})
	} else if n.swarm.readsInPlace {
		use(codectest.NewKeys{Keys: n.swarm.keys})
	} else {
		use(n.swarm.keys)
	}
	return n.noKeys
}

func (n *node) ForgetKeys() { n.holdsKeys = false }

// Apply insists that each span extends the clock, and is just what was written.
func (n *node) Apply(spans []crdt.Span) error {
	if n.refuse != nil {
		return n.refuse
	}
	s := n.swarm
	for _, span := range spans {
		have := n.clock[span.Writer]
		if span.From > have || span.To <= have {
			s.t.Fatalf("%s has %d, and was given %d to %d", n.Name, have, span.From+1, span.To)
		}
		originals := s.between(span.Writer, span.From, span.To)
		if span.Outline, span.Ordinary = nil, false; span != netEffect(originals) {
			s.t.Fatalf("%s was given %d to %d with the wrong rows", n.Name, span.From+1, span.To)
		}
		n.clock[span.Writer] = span.To
		if first := originals[0]; s.lagOf != nil && s.lagOf(first.by, n) {
			for _, w := range s.between(span.Writer, have, span.To) {
				i := int((s.Elapsed() - w.at) / lagGrain)
				s.lags = append(s.lags, make([]int, max(0, i+1-len(s.lags)))...)
				s.lags[i]++
			}
		}
	}
	return nil
}

// Runs has room for only a few writers at a time.
func (n *node) Runs(_ context.Context, after []clock.Dot) (runs []crdt.Span, err error) {
	n.scanned = true
	for _, d := range after {
		w := d.Writer
		if from := max(d.Seq, n.cut[w]); from < n.clock[w] && len(runs) < cmp.Or(n.scanRoom, max(2, len(n.swarm.nodes)*2/3)) {
			to := n.clock[w]
			if n.piece > 0 {
				to = min(to, from-from%n.piece+n.piece)
			}
			runs = append(runs, netEffect(n.swarm.between(w, from, to)))
		}
	}
	return runs, n.noRuns
}

func (s *swarm) between(w clock.WriterID, from, to clock.Seq) []written {
	all := s.written[w]
	index := func(seq clock.Seq) int {
		if int(seq) < len(all) && all[seq].From == seq {
			return int(seq)
		}
		i, _ := slices.BinarySearchFunc(all, seq, func(w written, seq clock.Seq) int { return int(w.From) - int(seq) })
		return i
	}
	return all[index(from):index(to)]
}

// netEffect stands in for a run: it keeps the first span's rows and the last one's.
func netEffect(spans []written) crdt.Span {
	run, last := spans[0].Span, spans[len(spans)-1]
	if len(spans) > 1 {
		run.To, run.Rows = last.To, run.Rows+last.Rows
	}
	return run
}

// record puts a span in the node's store without telling the relay.
func (n *node) record(span crdt.Span) crdt.Span {
	n.swarm.written[span.Writer] = append(n.swarm.written[span.Writer], written{span, n, n.swarm.Elapsed()})
	n.clock[span.Writer] = span.To
	return span
}

// edit makes the next change of a depot, which may start after a backlog.
func (n *node) edit(d *codectest.Depot) crdt.Span {
	return n.record(d.Edit(n.swarm.Elapsed().Milliseconds()))
}

func (n *node) write() { n.Publish([]crdt.Span{n.edit(n.depot)}) }

// blob makes one span of so many changes, whose rows compress to about that size.
func (n *node) blob(changes clock.Seq, bytes int) crdt.Span {
	value := make([]byte, bytes)
	rand.NewChaCha8([32]byte{byte(n.writer), byte(n.writer >> 8)}).Read(value)
	span := crdt.Span{Writer: n.writer, From: n.clock[n.writer], To: n.clock[n.writer] + changes}
	span.Rows = string(crdt.AppendRow(nil, "blob", &crdt.Entry{Writer: n.writer, Seq: span.To, Value: string(value)}))
	n.depot.Seq = span.To
	return n.record(span)
}

// load has the nodes write at random, at that rate each, until stop is called.
func (s *swarm) load(nodes []*node, perSecond float64) (stop func()) {
	return s.every(perSecond*float64(len(nodes)), func() {
		if n := nodes[s.Rand().IntN(len(nodes))]; !n.Paused() {
			n.write()
		}
	})
}

func (s *swarm) every(perSecond float64, f func()) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		s.After(time.Duration(s.Rand().ExpFloat64()/perSecond*float64(time.Second)), func() {
			if !stopped {
				f()
				next()
			}
		})
	}
	next()
	return func() { stopped = true }
}

func (s *swarm) all() clock.Vector {
	all := clock.Vector{}
	for w, spans := range s.written {
		all[w] = spans[len(spans)-1].To
	}
	return all
}

// await fails unless the nodes get all that has been written so far in time.
func (s *swarm) await(nodes []*node, limit time.Duration) (took time.Duration) {
	s.t.Helper()
	start, want := s.Elapsed(), s.all()
	done := func() bool {
		for len(nodes) > 0 && nodes[0].clock.Includes(want) {
			nodes = nodes[1:]
		}
		return len(nodes) == 0
	}
	if !s.RunUntil(done, limit) {
		s.t.Fatalf("after %v, %s still lacks %v", limit, nodes[0].Name, want.Beyond(nodes[0].clock))
	}
	return s.Elapsed() - start
}

func (s *swarm) sum(of func(Stats) uint64) (sum uint64) {
	for _, n := range s.nodes {
		sum += of(n.Stats())
	}
	return sum
}

func (s *swarm) wastedShare() float64 {
	return float64(s.sum(func(s Stats) uint64 { return s.WastedSpans })) / float64(s.sum(func(s Stats) uint64 { return s.SpansIn }))
}

// watchLag starts counting afresh the delays between nodes of the group.
func (s *swarm) watchLag(group []*node) {
	in := map[*node]bool{}
	for _, n := range group {
		in[n] = true
	}
	s.lags, s.lagOf = nil, func(writer, reader *node) bool { return in[writer] && in[reader] }
}

func (s *swarm) lag(quantile float64) time.Duration {
	total := 0
	for _, n := range s.lags {
		total += n
	}
	left := quantile * float64(total)
	for i, n := range s.lags {
		if left -= float64(n); left <= 0 {
			return time.Duration(i+1) * lagGrain
		}
	}
	s.t.Fatal("nothing was delivered")
	return 0
}

// seed gives each node a backlog that is in its store and in nobody's tail. If
// shared, the whole group holds all of it.
func (s *swarm) seed(group []*node, bytes int, shared bool) {
	s.seedChanges(group, []clock.Seq{100_000}, bytes, shared)
}

// seedChanges is seed with backlogs of those lengths, in turn.
func (s *swarm) seedChanges(group []*node, changes []clock.Seq, bytes int, shared bool) {
	held := clock.Vector{}
	for i, n := range group {
		held[n.writer] = n.blob(changes[i%len(changes)], bytes).To
	}
	for _, n := range group {
		if shared {
			n.clock.Merge(held)
		}
		n.Reset()
	}
}
