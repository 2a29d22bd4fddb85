package crdt

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// The tests play histories of a few documents on a few replicas, with no I/O. Each
// writer's changes travel alone, singly or as pruned runs, so that edits overtake the
// creations that they build on, and cuts fall between them.

// docs holds entries by key.
type docs map[string][]Entry

func (d docs) join(other docs) {
	for key, entries := range other {
		if len(entries) > 0 {
			d[key] = Join(nil, d[key], entries)
		}
	}
}

// without returns the entries that are not unwanted.
func (d docs) without(unwanted func(e Entry) bool) docs {
	out := docs{}
	for key, entries := range d {
		if kept := slices.DeleteFunc(slices.Clone(entries), unwanted); len(kept) > 0 {
			out[key] = kept
		}
	}
	return out
}

func (d docs) notices() (notices []Entry) {
	for _, key := range slices.Sorted(maps.Keys(d)) {
		for _, e := range d[key] {
			if notice, ok := NoticeOf(key, &e); ok {
				notices = append(notices, notice)
			}
		}
	}
	return notices
}

func (d docs) records() []Entry {
	return slices.DeleteFunc(d.notices(), func(e Entry) bool { return e.Kind != Record })
}

type testEpoch struct {
	format epoch.Format // if not the newest
	number uint64
	time   int64
	cut    clock.Vector
	cuts   *Cuts
	closes Closes
	docs   docs
	lapsed map[string][]Lapsed // by its fold
}

func (e *testEpoch) Format() epoch.Format { return cmp.Or(e.format, epoch.Format11) }

// format9 names a subtest in which every swarm is in that format.
const format9 = "format9"

// inBothFormats runs a test in the newest format, and then in the one that swarms still upgrade from.
func inBothFormats(t *testing.T, test func(*testing.T)) {
	t.Run("format10", test)
	t.Run(format9, test)
}

func seedsInBothFormats(t *testing.T, n uint64, test func(*testing.T, uint64)) {
	inBothFormats(t, func(t *testing.T) { seeds(t, n, test) })
}

func formatOf(t testing.TB) epoch.Format {
	if slices.Contains(strings.Split(t.Name(), "/"), format9) {
		return epoch.Format9
	}
	return epoch.Format11
}

func (e *testEpoch) get(key string) ([]Entry, error) { return e.docs[key], nil }

// replay judges changes afresh, all at once.
func (e *testEpoch) replay(changes docs, known Known) *Replay {
	return e.replayUntil(0, changes, known)
}

func (e *testEpoch) replayUntil(latest int64, changes docs, known Known) *Replay {
	replay := NewReplay(e.cut).In(e.Format(), e.cuts).Until(latest)
	e.advance(replay, append(e.docs.records(), changes.records()...), changes, known)
	return replay
}

// advance has a replay take some notices and judge them. Nothing that it reads can fail.
func (e *testEpoch) advance(replay *Replay, notices []Entry, changes docs, known Known) {
	_, _ = replay.Advance(notices, known, e.get, func(key string) ([]Entry, error) { return changes[key], nil })
}

// replica is a [Outlook].
type replica struct {
	writer   clock.WriterID
	closed   clock.Seq
	epoch    *testEpoch
	clock    clock.Vector
	overlay  docs
	replay   *Replay
	verdicts Verdicts
	skew     int64
	format   epoch.Format          // by which it reads and writes, if not the newest
	listed   map[string][]Conflict // what it has withdrawn
}

func (r *replica) Covers(d clock.Dot) bool       { return r.clock.Covers(d) }
func (r *replica) Committed(d clock.Dot) bool    { return r.epoch.cut.Covers(d) }
func (r *replica) Format() epoch.Format          { return cmp.Or(r.format, r.epoch.Format()) }
func (r *replica) Cuts() *Cuts                   { return r.epoch.cuts }
func (r *replica) EpochTime() int64              { return r.epoch.time }
func (r *replica) Verdict(txn clock.Dot) Verdict { return r.verdicts.Verdict(txn) }
func (r *replica) Delayed(txn clock.Dot) bool    { return r.verdicts.Delayed(txn) }
func (r *replica) Shortened(txn clock.Dot) bool  { return r.verdicts.Shortened(txn) }
func (r *replica) Overturned() []clock.Dot       { return r.verdicts.Overturned() }

func (r *replica) entries(key string) []Entry { return Join(nil, r.epoch.docs[key], r.overlay[key]) }
func (r *replica) stateOf(key string) *State  { return Resolve(r.entries(key), r) }
func (r *replica) state() *State              { return r.stateOf("k") }

// receive keeps the replay up to date one arrival at a time, as a node does.
func (r *replica) receive(upto clock.Dot, changes docs) {
	changes = changes.without(func(e Entry) bool { return r.clock.Covers(e.Dot()) })
	r.overlay.join(changes)
	r.clock.Raise(upto)
	r.epoch.advance(r.replay, changes.notices(), r.overlay, r.clock)
	r.verdicts = r.replay.Verdicts()
}

func (r *replica) adopt(e *testEpoch) {
	r.epoch = e
	r.overlay = r.overlay.without(func(x Entry) bool { return e.cut.Covers(x.Dot()) })
	r.clock.Merge(e.cut)
	r.replay = e.replay(r.overlay, r.clock)
	r.verdicts = r.replay.Verdicts()
}

type swarm struct {
	// shortSumsFrom is the first epoch that has [Cuts]. Sums name their writers until then, as in format 8.
	shortSumsFrom uint64

	t        *testing.T
	rng      *rand.Rand
	replicas []*replica
	newest   *testEpoch
	// changes has each write under its last change.
	changes map[clock.Dot]docs
	keys    []string
	now     int64
}

func newSwarm(t *testing.T, seed uint64, size int) *swarm {
	s := &swarm{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), changes: map[clock.Dot]docs{}, keys: []string{"k"}, now: 1e9,
		newest: &testEpoch{format: formatOf(t), number: 1, cut: clock.Vector{}, closes: Closes{}},
	}
	for w := range clock.WriterID(size) {
		r := &replica{writer: w + 1, clock: clock.Vector{}, listed: map[string][]Conflict{}}
		r.adopt(s.newest)
		s.replicas = append(s.replicas, r)
	}
	return s
}

func (s *swarm) anyone() *replica { return s.replicas[s.rng.IntN(len(s.replicas))] }

func (s *swarm) author(r *replica) Author {
	s.now += 1000
	return Author{
		Dot: clock.Dot{Writer: r.writer, Seq: r.clock[r.writer] + 1}, Closed: r.closed, Time: s.now + r.skew,
		Holds: func(w clock.WriterID) clock.Seq { return r.clock[w] },
	}
}

func (s *swarm) commit(r *replica, by Author, made docs) {
	for _, entries := range made {
		for i := range entries {
			if !entries[i].WellFormed() {
				s.t.Fatalf("wrote a malformed entry: %+v", entries[i])
			}
		}
	}
	s.changes[by.Dot] = made
	r.receive(by.Dot, made)
	s.trace("writes", r, made)
}

var (
	firstSeed = flag.Uint64("first", 0, "the first seed")
	effort    = flag.Uint64("effort", 1, "play this many times more histories")
	playAll   = flag.Bool("all", false, "go on after a seed has failed")
	tracing   = flag.Bool("story", false, "print each write and fold; use it with -run for one seed")
)

var kindNames = strings.Fields("Create End Lost Settle Touch Expiry Record Close Claim Value Object Removal Shard Reset Taken Due")

func (s *swarm) trace(verb string, r *replica, made docs) {
	if !*tracing {
		return
	}
	text := fmt.Sprintf("%d %s on epoch %d, holding %v", r.writer, verb, r.epoch.number, r.clock)
	for _, key := range slices.Sorted(maps.Keys(made)) {
		if key < SystemPrefix {
			text += fmt.Sprintf("\n  %s shows %s", key, describe(r.stateOf(key)))
		}
		for _, e := range made[key] {
			if e.Kind == Record {
				rec, _ := recordOf(&e)
				text += fmt.Sprintf("\n  record %+v", rec)
				continue
			}
			text += fmt.Sprintf("\n    incarnation %v %s %s by %v tag %d %v %q context %v", e.Incarnation, e.Path.Pointer(), kindNames[e.Kind], e.Dot(), e.Tag, e.Guarded, e.Value, e.CausalContext)
		}
	}
	s.t.Log(strings.ReplaceAll(text, "000000000000000", ""))
}

// step is one edit of a write.
type step struct {
	key  string
	make func(*Change, *State, Author) ([]Entry, error)
}

// run makes a write in the way that a store does.
func (s *swarm) run(r *replica, claims bool, steps ...step) (Author, error) {
	change, first := NewChange(claims), s.author(r)
	staged := stagedOutlook{r}
	for {
		by, made := first, docs{}
		for i, step := range steps {
			by.Seq = first.Seq + clock.Seq(i)
			entries, err := step.make(change, Resolve(Join(nil, r.entries(step.key), made[step.key]), staged).At(by.Time), by)
			if err != nil {
				return by, err
			}
			made.join(docs{step.key: entries})
		}
		if again, _ := change.Revise(staged, func(key string) ([]Entry, error) { return r.entries(key), nil }); again {
			continue
		}
		for _, doc := range change.Finish() {
			made.join(docs{doc.Key: doc.Entries})
		}
		s.commit(r, by, made)
		return by, nil
	}
}

type stagedOutlook struct{ *replica }

func (c stagedOutlook) Covers(d clock.Dot) bool { return d.Writer == c.writer || c.replica.Covers(d) }

func (s *swarm) edit(key string, op Op, body string, claim bool, ttl int64) step {
	edit, err := ParseEdit(op, []byte(body))
	if err != nil {
		s.t.Fatal(err)
	}
	edit.Claim, edit.TTL = claim, ttl
	return step{key, func(c *Change, state *State, by Author) ([]Entry, error) {
		c.Consult(key, state, edit, by)
		return c.Edit(key, state, edit, by)
	}}
}

func (s *swarm) write(r *replica, op Op, body string, claim bool) (Author, error) {
	return s.run(r, claim, s.edit("k", op, body, claim, 0))
}

// settle retries or discards a quarantine entry.
func (s *swarm) settle(r *replica, key string, h *Held, retry bool) Author {
	by, _ := s.run(r, true, step{key, func(c *Change, state *State, by Author) ([]Entry, error) {
		held := state.Quarantine()
		h := &held[slices.IndexFunc(held, func(x Held) bool { return compareHeld(&x, h) == 0 })]
		if retry {
			return c.Retry(key, state, h, by), nil
		}
		return c.Discard(key, state, h, by), nil
	}})
	return by
}

func (s *swarm) closeTotals(r *replica) {
	by := s.author(r)
	doc := CloseTotals(by)
	r.closed = by.Seq
	s.commit(r, by, docs{doc.Key: doc.Entries})
}

func (s *swarm) withdraw(r *replica, key string) {
	by := s.author(r)
	if entries, listed := r.stateOf(key).Withdraw(func(w clock.WriterID) bool { return w == r.writer }, by); len(entries) > 0 {
		r.listed[key] = append(r.listed[key], listed...)
		s.commit(r, by, docs{key: entries})
	}
}

// send passes on some of one writer's changes: one, all with a repeat, or a pruned run.
func (s *swarm) send(from, to *replica, w clock.WriterID, all bool) {
	have, upto := to.clock[w], from.clock[w]
	if from.epoch != to.epoch || have >= upto {
		return
	}
	if s.rng.IntN(2) == 0 {
		run := from.overlay.without(func(e Entry) bool { return e.Writer != w })
		for key := range run {
			run[key] = Prune(run[key])
		}
		to.receive(clock.Dot{Writer: w, Seq: upto}, run)
		return
	}
	for seq := have + 1; seq <= upto && (all || to.clock[w] == have); seq++ {
		if made, ok := s.changes[clock.Dot{Writer: w, Seq: seq}]; ok {
			to.receive(clock.Dot{Writer: w, Seq: seq}, made)
		}
	}
}

func (s *swarm) sync(from, to *replica) {
	for _, i := range s.rng.Perm(len(s.replicas)) {
		s.send(from, to, s.replicas[i].writer, true)
	}
}

func (s *swarm) fold(changes docs, cut clock.Vector) *testEpoch {
	old := s.newest
	next := &testEpoch{format: old.format, number: old.number + 1, time: s.now, cut: cut.Clone(), closes: maps.Clone(old.closes), docs: docs{}}
	for _, entries := range changes {
		if e := entries[0]; e.Kind == Close && e.Path == "" {
			next.closes[e.Writer] = uint64(e.Seq)
		}
	}
	if next.number >= s.shortSumsFrom {
		next.cuts = old.cuts.Then(cut, next.closes)
	}
	at := &Folding{Parent: old.cut, Cut: cut, ParentCuts: old.cuts, NewCuts: next.cuts, Closes: next.closes, Verdicts: old.replayUntil(s.now, changes, cut).Verdicts(), Time: s.now, ParentTime: old.time}
	if s.replicas[0].Format().Before(epoch.Format10) {
		at.ParentFormat, at.NewFormat = epoch.Format9, epoch.Format9
	}
	at.Lapses.Wanted, next.lapsed = func(clock.WriterID) bool { return true }, map[string][]Lapsed{}
	fold := func(key string) {
		next.docs[key] = foldBothWays(s.t, key, old.docs[key], changes[key], at)
		next.lapsed[key], _ = at.Lapses.Take(nil)
	}
	for key, entries := range old.docs {
		if next.docs[key] = entries; Resolve(entries, Committed(old.cut).In(old.Format(), old.cuts)).Unsettled() && changes[key] == nil {
			fold(key)
		}
	}
	for key := range changes {
		fold(key)
	}
	maps.DeleteFunc(next.docs, func(_ string, entries []Entry) bool { return len(entries) == 0 })
	return next
}

// compact commits the replica's clock as the next epoch, and checks the fold.
func (s *swarm) compact(r *replica) {
	old, next := s.newest, s.fold(r.overlay, r.clock)

	// Another node may have had every change singly, where this one had runs.
	singly := docs{}
	for dot, made := range s.changes {
		if next.cut.Covers(dot) && !old.cut.Covers(dot) {
			singly.join(made)
		}
	}
	if other := s.fold(singly, r.clock); !reflect.DeepEqual(other.docs, next.docs) {
		s.t.Fatalf("two folds of one cut differ:\n%+v\n%+v", other.docs, next.docs)
	}
	before := map[string]*State{}
	for _, key := range s.keys {
		before[key] = r.stateOf(key)
	}
	// The fold lists what waits, forgets who made increments, and ends what has expired.
	outline := func(state *State) string {
		return fmt.Sprintf("%s %x %v", state.JSON(), state.Version(), state.Exists())
	}
	want := map[string]string{}
	for key, state := range before {
		want[key] = outline(state.At(s.now))
	}
	s.newest = next
	r.adopt(next)
	s.trace("compacts", r, next.docs)
	for _, key := range s.keys {
		if got := outline(r.stateOf(key).At(s.now)); got != want[key] {
			s.t.Fatalf("the fold changed %s:\n%s\n%s", key, want[key], got)
		}
	}
}

// audit requires that a replica shows the same whether its verdicts were kept up to date
// or worked out afresh, and whether or not its cache has been compacted.
func (s *swarm) audit(r *replica) {
	afresh := *r
	afresh.verdicts = r.epoch.replay(r.overlay, r.clock).Verdicts()
	s.compareWithTheLongWay(r, afresh.verdicts, r.verdicts)
	for _, key := range s.keys {
		state := r.stateOf(key)
		if a, b := describe(state), describe(afresh.stateOf(key)); a != b {
			s.t.Fatalf("the verdicts on %s depend on the order of arrival:\n%s\n%s", key, a, b)
		}
		if kept := state.Compact(); kept != nil && describe(Resolve(kept, r)) != describe(state) {
			s.t.Fatalf("compacting %s changed it:\n%s\n%s", key, describe(state), describe(Resolve(kept, r)))
		}
	}
}

// heal brings every replica to the same changes, and requires the same documents.
func (s *swarm) heal() *State {
	for _, r := range s.replicas {
		r.adopt(s.newest)
	}
	for _, from := range s.replicas {
		for _, to := range s.replicas {
			s.sync(from, to)
		}
	}
	for _, key := range s.keys {
		first := s.replicas[0].stateOf(key)
		for _, r := range s.replicas {
			if a, b := describe(first), describe(r.stateOf(key)); a != b || first.Version() != r.stateOf(key).Version() {
				s.t.Fatalf("replicas differ on %s:\n%s\n%s", key, a, b)
			}
		}
	}
	return s.replicas[0].state()
}

// describe is all that a client can see.
func describe(s *State) string {
	var lines []string
	if s.Exists() {
		lines = append(lines, string(s.JSON()))
	}
	for _, c := range s.Conflicts() {
		lines = append(lines, "conflict "+c.Path.Pointer()+"="+c.Value)
	}
	for _, h := range s.Quarantine() {
		lines = append(lines, fmt.Sprintf("%s %d %s", h.Reason, h.Writer, h.JSON()))
	}
	slices.Sort(lines)
	return strings.Join(lines, "; ")
}

// randomEdit writes values that are unique, at paths that often collide.
func (s *swarm) randomEdit(claims bool) (op Op, body string, claim bool) {
	op = []Op{Put, Patch, Patch, Patch, Patch, Increment, Increment, Increment, Delete}[s.rng.IntN(9)]
	var object func(depth int) string
	object = func(depth int) string {
		var members []string
		for _, i := range s.rng.Perm(3)[:1+s.rng.IntN(2)] {
			value := fmt.Sprintf(`"v%d"`, s.rng.Uint32())
			switch dice := s.rng.IntN(8); {
			case dice < 2 && depth < 2:
				value = object(depth + 1)
			case op == Increment:
				value = fmt.Sprint(s.rng.IntN(19) - 4)
			case dice == 2:
				value = "null"
			case dice == 3 || dice == 4:
				value = fmt.Sprint(1000 * s.rng.IntN(1e6))
			case dice == 5 && depth == 0:
				value = "{}"
			}
			members = append(members, fmt.Sprintf(`"%c":%s`, 'a'+i, value))
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	return op, object(0), claims && s.rng.IntN(3) == 0
}

func seeds(t *testing.T, n uint64, play func(t *testing.T, seed uint64)) {
	n *= *effort
	for seed := *firstSeed; seed < *firstSeed+n; seed++ {
		if !t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { play(t, seed) }) && !*playAll {
			return
		}
	}
}

// catchUp moves a replica to the newest epoch, and has it close its totals as a node would.
func (s *swarm) catchUp(r *replica) {
	if r.epoch != s.newest || s.rng.IntN(4) == 0 {
		r.adopt(s.newest)
		s.closeTotals(r)
	}
}
