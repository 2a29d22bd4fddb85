package zonesim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first history's seed")
	histories = flag.Uint64("histories", 60, "how many histories to run")
)

func TestHistories(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, false)
		})
	}
}

// In these, a power cut takes the witness, and a disk that is replaced is an image which shows nothing else.
func TestHistoriesWithMachinesThatArePutBack(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*histories/3, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, true)
		})
	}
}

func TestTheCheckFindsADoubleGrant(t *testing.T) {
	grant := func(n int, at, ttl time.Duration) *operation {
		return &operation{from: at, to: at + time.Second, outcome: granted, leaves: n, ttl: ttl}
	}
	if checkLinearizable([]*operation{grant(1, 0, time.Minute), grant(2, 30*time.Second, 0)}) == nil {
		t.Error("a key was granted while it was held")
	}
	if err := checkLinearizable([]*operation{grant(1, 0, time.Minute), grant(2, 2*time.Minute, 0)}); err != nil {
		t.Error(err)
	}
}

var (
	zones = []string{"a", "b"}
	keys  = []string{"@home/a/crane", "@home/a/berth", "@home/b/crane", "@home/b/berth"}
)

// history is one in progress.
type history struct {
	*swarm
	settling bool
	requests []*request
	reads    []*operation
	// heard has the last that any client was told of each key.
	heard   map[string]sighting
	numbers int
	// replaced is the one depot whose disk has been, or has been damaged.
	replaced *depot
	terms    map[string]int
}

// termOf is the latest that any depot has had for a key's zone. Each term gives the key a new version.
func (h *history) termOf(key string) int {
	name := api.ZoneOf(key)
	for _, d := range h.depots {
		if d.r == nil {
			continue
		}
		if v, err := d.r.Store().RawView(); err == nil {
			z, _ := v.Zone(name) // after damage it has no term
			h.terms[name] = max(h.terms[name], z.Term.Number())
			v.Close()
		}
	}
	return h.terms[name]
}

type sighting struct {
	n       int
	version string
	term    int // when the request for it began
}

type request struct {
	key   string
	edits []api.Edit
	ops   []*operation
	// pending counts the sendings that have not been told that nothing happened.
	pending int
	// Its client has its answer, or has given up.
	answered, abandoned bool
	receipt             api.Receipt
	term                int // as it began
	oldestTerm          int // of the versions that it names
}

func play(t *testing.T, seed uint64, putsBack bool) {
	paths, jobTimes := []simnet.Path{simnet.LAN, simnet.LEO, simnet.GEO}, []time.Duration{time.Millisecond, 100 * time.Millisecond}
	h := &history{swarm: found(t, seed, 3+int(seed/6%3), paths[seed%3], jobTimes[seed/3%2]), heard: map[string]sighting{}, terms: map[string]int{}}
	for i, name := range zones {
		h.must(h.depots[i].open(name, false))
	}
	h.converge(h.depots...)
	h.repeat(150*time.Millisecond, h.write, h.write, h.write, h.readAtHome, h.readHere, h.sendAgain)
	faults := []func(*depot){h.isolate, h.cutOneLink, h.cutOneWay, h.kill, h.pause, h.failDisk, h.flipBit, h.replaceDisk, h.writeForeign, h.writeForeign, h.compactAt}
	if h.reboots = putsBack; putsBack {
		h.putBack(h.depots[0])
	}
	h.repeat(pick(h.swarm, time.Second, 3*time.Second), append(slices.DeleteFunc(faults, func(func(*depot)) bool { return h.rng.IntN(3) == 0 }), h.isolate)...)
	h.repeat(pick(h.swarm, 500*time.Millisecond, 5*time.Second), h.moveZone, h.reopen)
	h.Run(40 * time.Second)
	h.settle()
	h.check()
}

// repeat has one of some things happen at some depot, about every period.
func (h *history) repeat(period time.Duration, among ...func(*depot)) {
	h.After(h.upTo(2*period), func() {
		if d := pick(h.swarm, h.depots...); !h.settling {
			if h.repeat(period, among...); d.awake() {
				pick(h.swarm, among...)(d)
			}
		}
	})
}

func (h *history) spell() time.Duration {
	return h.upTo(pick(h.swarm, 300*time.Millisecond, 3*time.Second, 15*time.Second))
}

func (h *history) write(d *depot) {
	r := &request{key: fmt.Sprint("request ", len(h.requests)), oldestTerm: math.MaxInt}
	first := h.rng.IntN(len(keys))
	r.term = h.termOf(keys[first])
	for _, key := range []string{keys[first], keys[first^1]}[:pick(h.swarm, 1, 1, 1, 2)] {
		h.numbers++
		last := h.heard[key]
		op := &operation{key: key, from: h.Elapsed(), to: never, leaves: h.numbers, ttl: pick(h.swarm, 0, 0, 300*time.Millisecond, 4*time.Second)}
		e := api.Edit{Op: pick(h.swarm, api.Put, api.Patch), Key: key, Doc: fmt.Appendf(nil, `{"n":%d}`, op.leaves), TTL: api.TTLOf(op.ttl.Milliseconds())}
		op.keepsDeadline = e.Op == api.Patch
		switch choice := h.rng.IntN(10); {
		case choice == 0:
			op.blind = true
		case choice < 4 || last.n == 0:
			e.IfAbsent = true
		case choice < 7:
			e, op.leaves = api.Edit{Op: api.Delete, Key: key}, 0
			fallthrough
		default:
			e.IfMatch, op.found, r.oldestTerm = api.Matching(last.version), last.n, min(r.oldestTerm, last.term)
		}
		r.edits, r.ops = append(r.edits, e), append(r.ops, op)
	}
	if h.rng.IntN(5) == 0 {
		r.key = ""
	}
	h.requests = append(h.requests, r)
	h.send(d, r)
}

func (h *history) send(d *depot, r *request) {
	r.pending++
	d.send(r.edits, r.key, func(got api.Receipt, err error) {
		h.tracef("%s: %s %+v => %s %v", d.Name, r.key, *r.ops[0], got.Change, err)
		switch code := api.CodeOf(err); {
		case code == api.CodeHomeClosed || code == api.CodeHomeUnreachable:
			r.pending--
			r.abandoned = r.abandoned || r.pending == 0 && h.rng.IntN(2) == 0
		case err == nil:
			h.answer(r, granted, got)
		case code == api.CodePreconditionFailed:
			h.answer(r, refused, api.Receipt{})
		case code.Status() < 500:
			h.must(err)
		}
	})
}

func (h *history) answer(r *request, o outcome, got api.Receipt) {
	if r.answered {
		if o != r.ops[0].outcome || got.Change != r.receipt.Change || got.Version != r.receipt.Version {
			h.t.Fatalf("at %v: %s was answered with %+v, and now with %+v", h.Elapsed(), r.key, r.receipt, got)
		}
		return
	}
	r.answered, r.receipt = true, got
	for _, op := range r.ops {
		op.outcome, op.to = o, h.Elapsed()
		op.mayBeRefused = len(r.ops) > 1 || r.oldestTerm < h.termOf(op.key)
	}
	if last := r.ops[len(r.ops)-1]; o == granted {
		h.heard[last.key] = sighting{last.leaves, got.Version, r.term}
	}
}

// sendAgain repeats a recent request, whether or not it has been answered.
func (h *history) sendAgain(d *depot) {
	if n := len(h.requests); n > 0 {
		if r := h.requests[n-1-h.rng.IntN(min(n, pick(h.swarm, 3, 50)))]; r.key != "" && !r.abandoned {
			h.send(d, r)
		}
	}
}

func (h *history) readAtHome(d *depot) { h.read(d, pick(h.swarm, keys...)) }

func (h *history) read(d *depot, key string) {
	from, term := h.Elapsed(), h.termOf(key)
	d.ask(key, func(doc api.Doc, err error) {
		if err == nil || api.CodeOf(err) == api.CodeNotFound {
			h.reads = append(h.reads, &operation{key: key, from: from, to: h.Elapsed(), outcome: granted, reads: true, found: numberIn(doc)})
			h.heard[key] = sighting{numberIn(doc), doc.Version, term}
		}
	})
}

// readHere may lag, but shows only what a home has written.
func (h *history) readHere(d *depot) {
	page, _ := d.r.Front().Scan(ctx, api.Query{Limit: api.MaxPageLimit}) // it may be joining
	for _, doc := range page.Docs {
		if numberIn(doc) < 0 || !slices.Contains(keys, doc.Key) {
			h.t.Fatalf("at %v: %s shows %s under %q", h.Elapsed(), d.Name, doc.Doc, doc.Key)
		}
	}
}

func (h *history) cutFor(from, to []*simnet.Node, bothWays bool) {
	if h.Cut(from, to); bothWays {
		h.Cut(to, from)
	}
	h.After(h.spell(), h.Heal)
}

func (h *history) isolate(d *depot) {
	h.tracef("%s is cut off", d.Name)
	h.cutFor([]*simnet.Node{d.Node}, h.Nodes(), true)
}

func (h *history) cutOneLink(d *depot) {
	h.cutFor([]*simnet.Node{d.Node}, []*simnet.Node{pick(h.swarm, h.Nodes()...)}, true)
}

// cutOneWay lets requests reach a depot, and loses its answers.
func (h *history) cutOneWay(d *depot) { h.cutFor([]*simnet.Node{d.Node}, h.Nodes(), false) }

func (h *history) kill(d *depot) {
	d.stop(h.rng.IntN(2) == 0)
	h.After(h.spell(), d.start)
}

func (h *history) pause(d *depot) {
	d.Pause()
	h.After(h.spell(), d.Resume)
}

func (h *history) failDisk(d *depot) {
	h.tracef("%s has a failing disk", d.Name)
	d.disk.FailAt(1 + h.rng.IntN(10))
	h.After(h.spell(), d.disk.Heal)
}

// flipBit strikes once in a history, and so never takes every copy of a grant.
func (h *history) flipBit(d *depot) {
	if file := pick(h.swarm, d.disk.Files()...); h.replaced == nil {
		h.tracef("%s has a bit of %s flipped: %v", d.Name, file, d.disk.FlipBit(file, h.rng.Uint64()))
		h.replaced = d // it may lose its permit
	}
}

func (h *history) compactAt(d *depot) { d.r.Compact(func(epoch.ID, error) {}) }

// replaceDisk gives a depot an empty disk or an old copy, at a moment when some other disk has all of its changes.
func (h *history) replaceDisk(d *depot) {
	next := pick(h.swarm, d.disk.Clone(), memfs.New(h.rng.Uint64()))
	var try func()
	try = func() {
		hasAll := func(o *depot) bool { return o != d && o.hasAllOf(d) }
		if h.replaced != nil || h.settling {
			return
		} else if d.r == nil || !slices.ContainsFunc(h.depots, hasAll) {
			h.After(20*time.Millisecond, try)
			return
		}
		h.replace(d, next, catchup.Copied)
	}
	h.After(h.spell(), try)
}

// putBack waits for a moment when all the others have the depot's changes, since only those in touch can tell it of them.
func (h *history) putBack(d *depot) {
	image := d.disk.Clone()
	h.replaced = d
	var try func()
	try = func() {
		lacksSome := func(o *depot) bool { return o != d && !o.hasAllOf(d) }
		if h.settling {
			return
		} else if d.r == nil || slices.ContainsFunc(h.depots, lacksSome) {
			h.After(20*time.Millisecond, try)
			return
		}
		h.replace(d, image, catchup.Unwitnessed)
		h.isolate(d)
	}
	h.After(h.upTo(20*time.Second), try)
}

func (d *depot) hasAllOf(other *depot) bool {
	return d.r != nil && d.r.Store().Clock().Includes(other.r.Store().Clock()) && d.r.Status(false).Epoch == other.r.Status(false).Epoch &&
		d.r.Store().Sync() == nil && d.r.Store().Health().Failure == nil
}

func (h *history) replace(d *depot, next *memfs.FS, origin catchup.Origin) {
	h.kill(d)
	h.tracef("%s has its disk replaced", d.Name)
	d.disk, d.origin, h.replaced = next, origin, d
	for _, r := range h.requests {
		r.abandoned = true // receipts go with their disk
	}
}

func (h *history) moveZone(d *depot) {
	name, to := pick(h.swarm, zones...), pick(h.swarm, h.depots...).Name
	d.r.Homes().Move(ctx, name, to, func(z api.Zone, err error) { h.tracef("%s moves %s to %s => %v %v", d.Name, name, to, z, err) })
}

// reopen is an operator who runs the command whether or not it is needed.
func (h *history) reopen(d *depot) {
	name := pick(h.swarm, zones...)
	d.r.Homes().OpenZone(ctx, name, false, func(z api.Zone, err error) { h.tracef("%s opens %s => %v %v", d.Name, name, z, err) })
}

func (h *history) writeForeign(d *depot) {
	for _, key := range keys {
		e := api.Edit{Op: pick(h.swarm, api.Put, api.Patch, api.Increment, api.Delete), Key: key, Doc: []byte(pick(h.swarm, `{"foreign":1}`, `{"n":-5000}`))}
		if e.Op != api.Delete {
			e.TTL = pick[api.TTL](h.swarm, "", "", "1s")
		}
		if e.IfMatch = pick[api.Condition](h.swarm, "", "", "*"); e.IfMatch == "" {
			e.IfAbsent = h.rng.IntN(3) == 0
		}
		h.tracef("%s writes as an old release: %s %s %s => %v", d.Name, e.Op, key, e.Doc, d.writeAsOldRelease(e))
	}
}

// settle ends the faults, opens what is closed, and has every client that is still waiting get its answer.
func (h *history) settle() {
	h.tracef("all faults end")
	h.settling = true
	h.Run(15 * time.Second) // the longest spell
	h.converge(h.depots...)
	for _, name := range zones {
		if h.replaced != nil {
			_ = h.replaced.open(name, false) // which is refused if its home is another
		}
	}
	h.converge(h.depots...)
	for _, r := range h.requests {
		if !r.answered && !r.abandoned && r.key != "" && r.pending > 0 {
			h.send(pick(h.swarm, h.depots...), r)
			h.await(r.key+" is answered", func() bool { return r.answered })
		}
	}
	h.Run(5 * time.Second) // the longest time to live
	h.converge(h.depots...)
	h.compact(h.depots[0])
	h.converge(h.depots...)
}

func (h *history) check() {
	for _, key := range keys {
		reads := len(h.reads)
		h.read(pick(h.swarm, h.depots...), key)
		h.await("the home of "+key+" answers", func() bool { return len(h.reads) > reads })
		for _, d := range h.depots {
			v, err := d.r.Store().View()
			h.must(err)
			itsCopy, err := v.Stored(key)
			v.Close()
			if doc := d.get(key); err != nil || doc.Version != h.heard[key].version || string(itsCopy.Doc) != string(doc.Doc) || len(doc.Conflicts) > 0 {
				h.t.Errorf("%s shows %s as %s, with the copy %s (%v) and the conflicts %v; its home has %+v", d.Name, key, doc.Doc, itsCopy.Doc, err, doc.Conflicts, h.heard[key])
			}
		}
		ops := slices.Clone(h.reads)
		for _, r := range h.requests {
			if r.pending > 0 {
				ops = append(ops, r.ops...)
			}
		}
		h.must(checkLinearizable(slices.DeleteFunc(ops, func(op *operation) bool { return op.key != key })))
	}
	var outcomes [3]int
	for _, r := range h.requests {
		outcomes[r.ops[0].outcome]++
	}
	if h.t.Logf("%d granted, %d refused, %d neither", outcomes[granted], outcomes[refused], outcomes[unknown]); outcomes[granted] == 0 {
		h.t.Error("nothing was granted")
	}
}
