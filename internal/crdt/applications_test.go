package crdt

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// These checks know only what an application does, and nothing of the merge's rules.

// playApplication has four depots take turns while their changes spread in any order, and epochs cut them anywhere. It returns one that has them all, for good.
func playApplication(s *swarm, turn func(r *replica, n int)) *replica {
	start := s.now
	for n := range 300 {
		switch r, roll := s.anyone(), s.rng.IntN(100); {
		case roll < 45:
			s.now = start + int64(n/8) // so that many writes share a millisecond
			turn(r, n)
		case roll < 85:
			s.send(s.anyone(), r, s.anyone().writer, roll < 65)
		case roll < 87 && r.epoch == s.newest:
			s.compact(r)
		default:
			r.adopt(s.newest)
		}
	}
	s.heal()
	s.compact(s.replicas[0])
	return s.replicas[0]
}

// A booking claims a crane, takes from the stock, and counts itself in a document that the first one creates. Few cranes are wanted twice.
func TestABookingThatNothingRacedStandsAndTheStockAddsUp(t *testing.T) {
	seeds(t, 20, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.plainly(s.replicas[0], "stock", Put, `{"tons":1000.0}`)
		s.heal()
		cranes := map[string]int{}
		end := playApplication(s, func(r *replica, n int) {
			crane := fmt.Sprint("crane/", n)
			if n < 10 || n%4 == 0 {
				crane = fmt.Sprint("wanted/", n/40)
			}
			if !r.stateOf(crane).Exists() {
				cranes[crane]++
				s.batch(r, s.edit(crane, Put, `{}`, true, 0), s.edit("stock", Increment, `{"tons":-1}`, false, 0), s.edit("k", Increment, `{"n":1}`, false, int64(seed%2)*day))
			}
		})
		for crane, wanted := range cranes {
			if state := end.stateOf(crane); !state.Exists() || len(state.Quarantine()) != wanted-1 {
				t.Fatalf("%s was booked %d times, and is: %s", crane, wanted, describe(state))
			}
		}
		if got, want := fmt.Sprintf("%s %s", end.stateOf("stock").JSON(), end.state().JSON()), fmt.Sprintf(`{"tons":%d} {"n":%d}`, 1000-len(cranes), len(cranes)); got != want {
			t.Errorf("the stock and the count are %s, and not %s", got, want)
		}
	})
}

// A worker takes a job, and then either gives it back, or finishes it and is paid. Each step is a claim on the version that it read.
func TestAJobIsFinishedOnceAndByItsOwner(t *testing.T) {
	seeds(t, 20, func(t *testing.T, seed uint64) {
		const jobs = 10
		s := newSwarm(t, seed, 4)
		for n := range jobs {
			s.plainly(s.replicas[0], fmt.Sprint("job/", n), Put, `{}`)
		}
		s.heal()
		read := func(r *replica, key string) (job struct{ Owner, Result clock.WriterID }) {
			_ = json.Unmarshal(r.stateOf(key).JSON(), &job) // it is an object of numbers
			return job
		}
		end := playApplication(s, func(r *replica, n int) {
			key := fmt.Sprint("job/", n*jobs/300)
			switch job := read(r, key); {
			case job.Owner == 0:
				s.batch(r, s.edit(key, Patch, fmt.Sprintf(`{"owner":%d}`, r.writer), true, 0))
			case job.Owner != r.writer || job.Result != 0:
			case n%3 == 0:
				s.batch(r, s.edit(key, Patch, `{"owner":null}`, true, 0))
			default:
				s.batch(r, s.edit(key, Patch, fmt.Sprintf(`{"result":%d}`, r.writer), true, 0), s.edit("pay/"+key, Increment, fmt.Sprintf(`{"owner":%d}`, r.writer), false, 0))
			}
		})
		for n := range jobs {
			key := fmt.Sprint("job/", n)
			if job, paid := read(end, key), read(end, "pay/"+key).Owner; job.Result != paid || paid != 0 && paid != job.Owner {
				t.Errorf("%s is %s, and its pay %s", key, describe(end.stateOf(key)), describe(end.stateOf("pay/"+key)))
			}
		}
	})
}

// A depot takes a free lock, or a lease, together with a badge of its own, and gives both up together.
func TestALockHasOneHolder(t *testing.T) {
	seeds(t, 20, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		check := func(at *replica) {
			for _, r := range s.replicas {
				if holds := string(at.state().JSON()) == fmt.Sprintf(`{"by":%d}`, r.writer); holds != at.stateOf(fmt.Sprint("badge/", r.writer)).Exists() {
					t.Fatalf("at %d the lock is %s, and the badge of %d says otherwise", at.writer, at.state().JSON(), r.writer)
				}
			}
		}
		check(playApplication(s, func(r *replica, _ int) {
			held, badge := fmt.Sprintf(`{"by":%d}`, r.writer), fmt.Sprint("badge/", r.writer)
			if check(r); !r.state().Exists() {
				s.batch(r, s.edit("k", Put, held, true, int64(seed%2)*day), s.edit(badge, Put, `{}`, false, 0))
			} else if string(r.state().JSON()) == held {
				s.batch(r, s.edit("k", Delete, ``, true, 0), s.edit(badge, Delete, ``, false, 0))
			}
		}))
	})
}

// A worker puts a job, and then claims its receipt and deletes it in one batch. Another depot has one of the receipts.
func TestAQueueLosesOnlyTheBatchThatHadARival(t *testing.T) {
	for _, rival := range []int{3, 32, 50} {
		o := newOutage(t, "", false, 0)
		o.batch(o.home, o.edit(fmt.Sprint("done/", rival), Put, `{}`, true, 0))
		for n := range 60 {
			o.must(o.away, Put, fmt.Sprintf(`{"n":%d}`, n))
			o.batch(o.away, o.edit(fmt.Sprint("done/", n), Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
		}
		o.ends(`lost-claim 3 {}`)
	}
}
