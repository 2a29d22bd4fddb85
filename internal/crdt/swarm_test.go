package crdt

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// The tests play histories of one document on a few replicas, with no I/O.

type testEpoch struct {
	number  uint64
	cut     clock.Vector
	eras    Eras
	entries []Entry
}

type replica struct {
	writer  clock.WriterID
	epoch   *testEpoch
	clock   clock.Vector
	overlay []Entry
}

func (r *replica) state() *State { return Resolve(Join(nil, r.epoch.entries, r.overlay), r.clock) }

func (r *replica) receive(upto clock.Dot, entries []Entry) {
	r.overlay = Join(nil, r.overlay, entries)
	r.clock.Raise(upto)
}

func (r *replica) adopt(e *testEpoch) {
	r.epoch = e
	r.overlay = slices.DeleteFunc(slices.Clone(r.overlay), func(x Entry) bool { return e.cut.Covers(x.Dot()) })
	r.clock.Merge(e.cut)
}

type swarm struct {
	t        *testing.T
	rng      *rand.Rand
	replicas []*replica
	newest   *testEpoch
	changes  map[clock.Dot][]Entry
	now      int64
	pools    bool
	// onRun, if set, may change a run on its way.
	onRun func(from *replica, run []Entry) []Entry
}

func newSwarm(t *testing.T, seed uint64, size int) *swarm {
	s := &swarm{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), changes: map[clock.Dot][]Entry{}, pools: true,
		newest: &testEpoch{number: 1, cut: clock.Vector{}, eras: Eras{}},
	}
	for w := range clock.WriterID(size) {
		s.replicas = append(s.replicas, &replica{writer: w + 1, epoch: s.newest, clock: clock.Vector{}})
	}
	return s
}

func (s *swarm) anyone() *replica { return s.replicas[s.rng.IntN(len(s.replicas))] }

func (s *swarm) author(r *replica) Author {
	s.now += 10_000
	return Author{clock.Dot{Writer: r.writer, Seq: r.clock[r.writer] + 1}, r.epoch.number, s.now}
}

func (s *swarm) commit(r *replica, by Author, entries []Entry) {
	for i := range entries {
		if !entries[i].WellFormed() {
			s.t.Fatalf("wrote a malformed entry: %+v", entries[i])
		}
	}
	s.changes[by.Dot] = entries
	defer s.trace("writes", r, entries)
	r.receive(by.Dot, entries)
}

var firstSeed = flag.Uint64("first", 0, "the first seed")

var effort = flag.Uint64("effort", 1, "play this many times more histories")

var tracing = flag.Bool("story", false, "print each write and fold; use it with -run for one seed")

func (s *swarm) trace(verb string, r *replica, entries []Entry) {
	if !*tracing {
		return
	}
	text := fmt.Sprintf("%d %s, holding %v, and shows %s", r.writer, verb, r.clock, describe(r.state()))
	for _, e := range entries {
		text += fmt.Sprintf("\n  life %v %s kind %d by %v tag %d %q marks %v", e.Life, e.Path.Pointer(), e.Kind, e.Dot(), e.Tag, e.Value, e.Marks)
	}
	s.t.Log(strings.ReplaceAll(text, "000000000000000", ""))
}

func (s *swarm) write(r *replica, op Op, body string, claim bool) (Author, error) {
	edit, err := ParseEdit(op, []byte(body))
	if err != nil {
		s.t.Fatal(err)
	}
	edit.Claim = claim
	by := s.author(r)
	entries, err := r.state().Write(edit, by)
	if err == nil {
		s.commit(r, by, entries)
	}
	return by, err
}

// send passes on some of one writer's changes: a few, with a repeat, or a run.
func (s *swarm) send(from, to *replica, w clock.WriterID, all bool) {
	have, upto := to.clock[w], from.clock[w]
	if from.epoch != to.epoch || have >= upto {
		return
	}
	if s.rng.IntN(2) == 0 {
		run := slices.DeleteFunc(slices.Clone(from.overlay), func(e Entry) bool { return e.Writer != w || e.Seq <= have })
		if s.onRun != nil {
			run = s.onRun(from, run)
		}
		to.receive(clock.Dot{Writer: w, Seq: upto}, run)
		return
	}
	if !all {
		upto = have + 1
	}
	for seq := max(have, to.epoch.cut[w]+1); seq <= upto; seq++ {
		to.receive(clock.Dot{Writer: w, Seq: seq}, s.changes[clock.Dot{Writer: w, Seq: seq}])
	}
}

func (s *swarm) sync(from, to *replica) {
	for _, i := range s.rng.Perm(len(s.replicas)) {
		s.send(from, to, s.replicas[i].writer, true)
	}
}

// compact commits the replica's clock as the next epoch, and checks the fold.
func (s *swarm) compact(r *replica) {
	old, before := s.newest, r.state()
	next := &testEpoch{number: old.number + 1, cut: r.clock.Clone(), eras: maps.Clone(old.eras)}
	next.entries = Fold(before.entries, next.cut, old.eras)
	if s.pools {
		next.eras.Note(r.overlay)
	}

	// Another node may have had every change singly, where this one had runs.
	var singly []Entry
	for dot, entries := range s.changes {
		if next.cut.Covers(dot) && !old.cut.Covers(dot) {
			singly = Join(nil, singly, entries)
		}
	}
	if other := Fold(Join(nil, old.entries, singly), next.cut, old.eras); !reflect.DeepEqual(other, next.entries) {
		s.t.Fatalf("two folds of one cut differ:\n%+v\n%+v", other, next.entries)
	}
	after := Resolve(next.entries, next.cut)
	change, _ := DigestChange("k", before, after, nil)
	if a, b := describe(before), describe(after); a != b || before.Version() != after.Version() || change != (Digest{}) {
		s.t.Fatalf("the fold changed the document:\n%s\n%s", a, b)
	}
	s.newest = next
	r.adopt(next)
	s.trace("compacts", r, next.entries)
}

// heal brings every replica to the same changes, and requires the same document.
func (s *swarm) heal() *State {
	for _, r := range s.replicas {
		r.adopt(s.newest)
	}
	for _, from := range s.replicas {
		for _, to := range s.replicas {
			s.sync(from, to)
		}
	}
	first := s.replicas[0].state()
	for _, r := range s.replicas {
		if a, b := describe(first), describe(r.state()); a != b || first.Version() != r.state().Version() {
			s.t.Fatalf("replicas differ:\n%s\n%s", a, b)
		}
	}
	return first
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
		if !t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { play(t, seed) }) {
			return
		}
	}
}
