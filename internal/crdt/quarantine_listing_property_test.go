package crdt

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// A mix is the moves that clients make on one key, and the times to live that they ask for. A move with "?" has a condition.
type mix struct {
	moves string
	ttls  []int64
}

var briefHolds = mix{"own own same add delete ?same ?put", []int64{0, 0, 0, 0, never, 5000, 10_000, 20_000}}

var mixes = []mix{
	{"own own same add", []int64{0, 0, 0, never, day, 2 * day}},
	{"own own same add", []int64{0, 0, 0, never, 20_000, 40_000}},
	{"own own same add ?own ?add", []int64{0, 0, 0, never, day, 2 * day}},
	{"own own same add delete ?same ?put", []int64{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, never, 10_000, 30_000, 50_000}},
	briefHolds,
	{"own same same put add add set delete ?same ?same ?own ?put ?delete ?add", []int64{0}},
	{"?put ?delete ?same own delete", []int64{0}},
	{"add add add add add add set delete own", []int64{0}},
}

// move makes the nth write. Every value is unique, and so is every sum of increments.
func (s *swarm) move(r *replica, move string, n int, ttl int64) {
	move, claim := strings.CutPrefix(move, "?")
	op, body := Patch, fmt.Sprintf(`{"s":"v%d"}`, n)
	switch move {
	case "own":
		body = fmt.Sprintf(`{"f%d":"v%[1]d"}`, n)
	case "put":
		op = Put
	case "add":
		op, body = Increment, fmt.Sprintf(`{"n":%d}`, 1<<n)
	case "set":
		body = fmt.Sprintf(`{"n":%d}`, (n+1)<<40)
	case "delete":
		op, body, ttl = Delete, "", 0
	}
	s.writeUnsure(r, op, body, claim, ttl)
}

var tracedValue = regexp.MustCompile(`"v\d+"|"n":\d+`)

// listedAt is the values in the quarantine, whoever wrote them, and those that another has beaten.
func listedAt(s *State, now int64) map[string]bool {
	var text strings.Builder
	for _, h := range s.At(now).Quarantine() {
		if h.Reason != Orphaned { // only an epoch makes it one
			text.Write(h.JSON())
		}
	}
	for _, c := range s.Conflicts() {
		text.WriteString(c.Value)
	}
	listed := map[string]bool{}
	for _, value := range tracedValue.FindAllString(text.String(), -1) {
		digits, isCount := strings.CutPrefix(value, `"n":`)
		count, _ := strconv.Atoi(digits)
		for n := range 40 {
			if count>>n&1 == 1 {
				listed[fmt.Sprint("+", n)] = true
			}
		}
		if !isCount {
			listed[value] = true
		} else if count>>40 > 0 {
			listed[fmt.Sprint("=", count>>40-1)] = true
		}
	}
	return listed
}

func TestAFoldDoesNotChangeWhatIsListed(t *testing.T) {
	play := func(t *testing.T, seed uint64, mix mix) {
		s := newSwarm(t, seed, 4)
		if s.rng.IntN(2) == 0 {
			s.must(s.anyone(), Put, `{}`)
			s.heal()
		}
		moves, writes := strings.Fields(mix.moves), 0
		for range 10 + s.rng.IntN(60) {
			switch r, dice := s.anyone(), s.rng.IntN(100); {
			case dice < 35 && writes < 40:
				s.move(r, moves[s.rng.IntN(len(moves))], writes, mix.ttls[s.rng.IntN(len(mix.ttls))])
				writes++
			case dice < 50:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 82:
				s.sync(s.anyone(), r)
			case dice < 88 && r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
		}
		for _, pause := range []int64{0, 50_000, 0, 2 * day, 0} {
			s.heal()
			s.now += pause
			r := s.replicas[0]
			before := listedAt(r.state(), s.now)
			s.compact(r)
			if after := listedAt(r.state(), s.now); !maps.Equal(before, after) {
				t.Fatalf("%v\nbecame\n%v", before, after)
			}
			for _, r := range s.replicas {
				s.catchUp(r)
			}
		}
	}
	seeds(t, 2000, func(t *testing.T, seed uint64) { play(t, seed, mixes[seed%uint64(len(mixes))]) })
	for name, seed := range map[string]uint64{
		"a contest from another creation is recorded":         23380,
		"the fold finds that a companion has lost":            220033,
		"the fold drops the deadline that a takeover went by": 208992,
		"an inherited deadline takes the slot of its rival":   223794,
	} {
		t.Run(name, func(t *testing.T) { play(t, seed, briefHolds) })
	}
}

// renewOrAdd makes a write that may change the deadline. Every value is unique, and so is every sum of increments.
func (s *swarm) renewOrAdd(r *replica, n int, ttls []int64, claims bool) {
	op, body := Increment, fmt.Sprintf(`{"n":%d}`, 1<<n)
	if s.rng.IntN(2) == 0 {
		op, body = Patch, fmt.Sprintf(`{"v%d":1}`, n)
	}
	s.writeUnsure(r, op, body, claims && s.rng.IntN(4) == 0, ttls[s.rng.IntN(len(ttls))])
}

// listedOnceExpired is the values that a document's deadline will leave in the quarantine, whoever wrote them.
func listedOnceExpired(s *State, at int64) map[string]int64 {
	listed := map[string]int64{}
	for _, h := range s.At(at).Quarantine() {
		var values map[string]int64
		if err := json.Unmarshal(h.JSON(), &values); err != nil {
			panic(err)
		}
		for name, n := range values {
			if h.Reason != Orphaned { // only an epoch makes it one
				listed[name] += n
			}
		}
	}
	return listed
}

// This one compares sums, and also across folds of cuts that lack some changes.
func TestAFoldDoesNotChangeWhatADeadlineLists(t *testing.T) {
	seeds(t, 2000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		soon, claims, merged := seed%2 == 1, seed%4 >= 2, seed%8 >= 4
		ttls := []int64{0, 0, 0, never, day, 2 * day}
		if soon {
			ttls = []int64{0, 0, 0, never, 8000, 16_000}
		}
		if !merged {
			s.must(s.anyone(), Put, `{}`)
			s.heal()
		}
		compact := func(r *replica) {
			later := s.now + 3*day
			before := listedOnceExpired(r.state(), later)
			s.compact(r)
			if after := listedOnceExpired(r.state(), later); !maps.Equal(before, after) {
				t.Fatalf("%v\nbecame\n%v", before, after)
			}
		}
		for n := range 10 + s.rng.IntN(50) {
			switch r, dice := s.anyone(), s.rng.IntN(100); {
			case dice < 30:
				s.renewOrAdd(r, n, ttls, claims)
			case dice < 45:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 75:
				s.sync(s.anyone(), r)
			case dice >= 85 || r.epoch != s.newest:
				s.catchUp(r)
			default:
				compact(r)
			}
		}
		for range 3 {
			s.heal()
			compact(s.replicas[0])
			for _, r := range s.replicas {
				s.catchUp(r)
			}
		}
	})
}

func TestAWithdrawalDoesNotChangeWhatADeadlineLists(t *testing.T) {
	withdrawn := 0
	for seed := range uint64(1500) {
		s := newSwarm(t, seed, 3)
		s.must(s.anyone(), Put, `{}`)
		s.heal()
		for n := range 4 + s.rng.IntN(8) {
			s.move(s.anyone(), pickOf(s, "same", "same", "add", "set"), n, pickOf[int64](s, 0, 0, 0, never, day, 2*day))
			if s.rng.IntN(2) == 0 {
				s.sync(s.anyone(), s.anyone())
			}
		}
		settle := func() map[string]bool {
			s.heal()
			s.compact(s.replicas[0])
			for _, r := range s.replicas {
				s.catchUp(r)
			}
			if state := s.replicas[0].state(); state.Expires() != 0 {
				return listedAt(state, s.now+3*day)
			}
			return nil
		}
		before := settle()
		for _, r := range s.replicas {
			if s.withdraw(r, "k"); before != nil {
				withdrawn += len(r.listed["k"])
			}
		}
		if after := settle(); !maps.Equal(before, after) {
			t.Fatalf("seed %d: %v\nbecame\n%v", seed, before, after)
		}
	}
	if withdrawn == 0 {
		t.Error("no value of a document with a deadline was withdrawn")
	}
}

func pickOf[T any](s *swarm, options ...T) T { return options[s.rng.IntN(len(options))] }
