package check

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	writersPerNode = 2
	// The crowd has the two places after those writers, and these the next.
	tallier, hauler, redisClient = writersPerNode + 2, writersPerNode + 3, writersPerNode + 4

	maxBatch = 1000
	// comeBackWithin bounds the wait for nodes to be started and reconnected.
	// The promised minute of convergence only begins after it.
	comeBackWithin = 3 * time.Minute
)

// Options shape the load.
type Options struct {
	Seed   uint64        // picks the requests and the faults, though not their interleaving
	Length time.Duration // of the load
	Pause  time.Duration // each client's mean pause between steps
	Crowd  bool          // adds clients that all write one Hot key, and a few Churn keys
	Tally  bool          // adds clients that increment Tally keys, delete them, and retry their entries
	Redis  bool          // adds clients that speak Redis; for [Local] only
	Token  string        // an admin token, if the nodes want one
	Record io.Writer     // receives the record
}

// Remote puts load on the nodes at the given URLs, waits for them to converge,
// and records it all. Meanwhile anyone may stop, restart and part the nodes, if
// they keep their disks and are all back soon after the load ends. Nobody else
// may be writing by then, or the digests will not settle.
func Remote(ctx context.Context, urls []string, opts Options) error {
	r := newRound(history.Run{Seed: opts.Seed, Nodes: urls, OutsideFaults: true}, opts)
	return r.play(ctx, func(load context.Context) error {
		<-load.Done()
		return nil
	})
}

// A round is one run of the load, from the first write to the last comparison.
type round struct {
	*session
	opts      Options
	loadBegan time.Duration
	streams   atomic.Uint64 // random streams handed out
	deleting  sync.Map      // the Doomed and Tally keys that have their one deleter
	meterings sync.Map      // by Meter key: how many writes it has been given, as an *atomic.Int64
	quiet     sync.RWMutex  // each step of the load holds it for reading, so that a lull can stop them all
	hauling   []atomic.Bool // by node: whether it is building up a backlog. Nil in a round with no cargo
	weight    int           // multiplies the bytes of the cargo

	load, writing context.Context // the first ends the load; the second, its last retries
	crews         []crew          // by node
	redis         []string        // by node: where it serves Redis, if known
	mirrors       []*mirror       // by node
}

// A crew is the writers of one node since its disk was last tampered with.
type crew struct {
	life    int
	dismiss context.CancelFunc
	working *sync.WaitGroup
}

func newRound(run history.Run, opts Options) *round {
	return &round{session: newSession(run, opts.Token, opts.Record), opts: opts, crews: make([]crew, len(run.Nodes))}
}

// play runs the round. mistreat must return soon after its context ends, with
// every link healed and every node started.
func (r *round) play(ctx context.Context, mistreat func(load context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var watchers, others sync.WaitGroup
	defer func() {
		cancel()
		watchers.Wait()
		if closeErr := r.close(); err == nil {
			err = closeErr
		}
	}()

	watches := make([]*watch, len(r.run.Nodes))
	for node := range watches {
		w := &watch{round: r, node: node, rand: r.newRand()}
		watches[node] = w
		watchers.Go(func() { w.follow(ctx) })
	}
	if err := r.prepare(ctx, watches); err != nil {
		return err
	}
	for node := range r.run.Nodes {
		m := r.newMirror(node)
		r.mirrors = append(r.mirrors, m)
		watchers.Go(func() { m.follow(ctx) })
	}

	r.loadBegan = r.now()
	var endLoad, endWriting context.CancelFunc
	r.load, endLoad = context.WithTimeout(ctx, r.opts.Length)
	r.writing, endWriting = context.WithTimeout(ctx, r.opts.Length+comeBackWithin)
	defer endWriting()
	for node := range r.run.Nodes {
		r.hire(node)
		rnd := r.newRand()
		others.Go(func() { r.browse(node, rnd) })
		if r.hauling != nil {
			rnd := r.newRand()
			others.Go(func() { r.inspect(node, rnd) })
		}
	}
	rnd := r.newRand()
	others.Go(func() { r.compactOften(rnd) })
	err = mistreat(r.load)
	endLoad()
	if err != nil {
		endWriting()
	}
	others.Wait()
	for _, c := range r.crews {
		c.working.Wait()
	}
	if err != nil {
		return err
	}
	r.conclude(ctx, watches)
	return ctx.Err()
}

// prepare creates the Hold, Doomed, Taken and Tally keys, once the watches are open, and waits until all nodes have them.
func (r *round) prepare(ctx context.Context, watches []*watch) error {
	ctx, cancel := context.WithTimeout(ctx, comeBackWithin)
	defer cancel()
	for _, w := range watches {
		if err := until(ctx, comeBackWithin, w.opened); err != nil {
			return err
		}
	}
	setup := &writer{round: r, name: history.Setup}
	var edits []object
	for slot := range r.lastSlot() + 1 {
		for _, family := range []history.Family{history.Hold, history.Doomed} {
			edits = append(edits, object{"op": "put", "key": r.slotKey(family, slot), "doc": object{"base": true}})
		}
		edits = append(edits, object{"op": "put", "key": r.slotKey(history.Taken, slot), "doc": object{"base": true, "n": 0}})
		if r.opts.Tally && slot%slotsPerTallyKey == 0 {
			edits = append(edits, object{"op": "put", "key": r.slotKey(history.Tally, slot/slotsPerTallyKey), "doc": object{"base": true}})
		}
		if len(edits) > maxBatch-4 || slot == r.lastSlot() {
			if reply := setup.write(ctx, http.MethodPost, "/v1/batch", object{"edits": edits}, nil); !reply.ok() {
				return fmt.Errorf("create the contested keys: %v", reply.Call)
			}
			edits = nil
		}
	}
	spec := api.IndexSpec{Prefix: r.run.Prefix, Fields: []string{history.IndexedField}}
	if _, err := client.New(r.run.Nodes[0], client.WithToken(r.opts.Token)).PutIndex(ctx, indexName, spec); err != nil {
		return fmt.Errorf("declare an index: %w", err)
	}
	// Only an epoch makes sure that no crash can take them from a node again.
	if err := r.compact(ctx, comeBackWithin); err != nil {
		return err
	}
	return until(ctx, comeBackWithin, func() error { return r.alike(ctx) })
}

func (r *round) newRand() *rand.Rand { return rand.New(rand.NewPCG(r.opts.Seed, r.streams.Add(1))) }

func (r *round) pace(rnd *rand.Rand) time.Duration {
	return time.Duration(rnd.ExpFloat64() * float64(r.opts.Pause))
}

func (r *round) lastSlot() int { return int(r.opts.Length / slotLength) }
func (r *round) slot() int     { return min(r.lastSlot(), int((r.now()-r.loadBegan)/slotLength)) }

func (r *round) key(family history.Family, name string) string {
	return r.run.Prefix + string(family) + "/" + name
}

func (r *round) slotKey(family history.Family, slot int) string {
	return r.key(family, fmt.Sprintf("%05d", slot))
}

func (r *round) mayDelete(key string) bool {
	_, taken := r.deleting.LoadOrStore(key, true)
	return !taken
}

func (r *round) newWriter(node, i int) *writer {
	return &writer{round: r, name: writerName(node, r.crews[node].life, i), node: node, rand: r.newRand(), raced: map[string]bool{}}
}

func writerName(node, life, i int) string { return fmt.Sprintf("n%d.%d%c", node, life, 'a'+i) }

// hire starts new writers, with new keys of their own, on a node that has none.
func (r *round) hire(node int) {
	giveUp, dismiss := context.WithCancel(r.writing)
	c := crew{life: r.crews[node].life, dismiss: dismiss, working: new(sync.WaitGroup)}
	r.crews[node] = c
	for i := range writersPerNode {
		w := r.newWriter(node, i)
		c.working.Go(func() {
			w.work(r.load, giveUp, w.editOwn, w.editOwn, w.batch, w.share, w.share, w.replay, w.sameField, w.claim, w.hold, w.doom, w.take, w.book, w.meter)
		})
	}
	if r.opts.Crowd {
		hammerer, churner := r.newWriter(node, writersPerNode), r.newWriter(node, writersPerNode+1)
		c.working.Go(func() { hammerer.work(r.load, giveUp, hammerer.hammer) })
		c.working.Go(func() { churner.work(r.load, giveUp, churner.churn) })
	}
	if r.opts.Tally {
		w := r.newWriter(node, tallier)
		c.working.Go(func() { w.work(r.load, giveUp, w.tally) })
	}
	if r.hauling != nil {
		w := r.newWriter(node, hauler)
		c.working.Go(func() { w.work(r.load, giveUp, w.haul) })
	}
	if r.opts.Redis {
		h := r.newHasher(node)
		c.working.Go(func() {
			defer h.hangUp()
			h.work(r.load, giveUp, h.step)
		})
	}
}

// dismiss stops a node's writers. A retry must not reach a disk that has forgotten the first attempt.
func (r *round) dismiss(node int) {
	r.crews[node].dismiss()
	r.crews[node].working.Wait()
	r.crews[node].life++
}

// browse reads, at one node, what everybody writes.
func (r *round) browse(node int, rnd *rand.Rand) {
	contested := []history.Family{history.Same, history.Claim, history.Hold, history.Doomed, history.Taken}
	for sleep(r.load, r.pace(rnd)/2) {
		path := "/v1/status"
		switch n := rnd.IntN(20); {
		case n < 8:
			path = "/v1/docs?prefix=" + r.key(history.Own, fmt.Sprintf("n%d.", rnd.IntN(len(r.run.Nodes))))
		case n < 10:
			path = "/v1/docs/" + r.slotKey(history.Shared, max(0, r.slot()/slotsPerSharedKey-rnd.IntN(2)))
		case n < 12:
			path = "/v1/docs?prefix=" + r.slotKey(history.Booking, max(0, r.slot()-rnd.IntN(30))) + "/"
		case n < 18:
			family := contested[rnd.IntN(len(contested))]
			path = "/v1/docs?limit=4&prefix=" + r.key(family, "") + "&after=" + r.slotKey(family, max(0, r.slot()-rnd.IntN(30)))
		}
		r.do(context.WithoutCancel(r.load), get(node, path))
	}
}

// compactOften asks several nodes at once to compact, again and again.
func (r *round) compactOften(rnd *rand.Rand) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for sleep(r.load, between(rnd, 200*time.Millisecond, 2*time.Second)) {
		nodes := rnd.Perm(len(r.run.Nodes))
		r.quiet.RLock()
		for _, node := range nodes[:min(len(nodes), 1+rnd.IntN(3))] {
			asking.Go(func() { r.do(r.load, history.Call{Node: node, Method: http.MethodPost, Path: "/v1/epochs"}) })
		}
		r.quiet.RUnlock()
	}
}

func between(rnd *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(rnd.Int64N(int64(most-least)))
}
