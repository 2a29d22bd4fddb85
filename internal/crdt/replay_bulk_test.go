package crdt

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Depots book, and mostly hear of one another in time. Now and then one writes without a condition, or sets a deadline, and an epoch takes the start.
func TestClaimsThatAreCheckedInBulkGetTheVerdictsOfTheLongWay(t *testing.T) {
	seeds(t, 150, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "l", "m", "n", "o", "p", "q", "r"}[:3+seed%6]
		all, oddEvery, lateEvery := s.replicas[0], []int{8, 40, 1000}[seed/2%3], []int{2, 6, 30}[seed/7%3]
		for i := range 60 {
			r := s.replicas[1+s.rng.IntN(3)]
			if s.rng.IntN(oddEvery) > 0 {
				s.bookAtRandom(r)
			} else {
				claims, op := s.rng.IntN(2) == 0, []Op{Put, Patch, Delete}[s.rng.IntN(3)]
				_, _ = s.run(r, claims, s.edit(s.keys[s.rng.IntN(3)], op, fmt.Sprintf(`{"odd":%d}`, i), claims, int64(s.rng.IntN(2))*1e9))
			}
			for _, other := range s.replicas {
				if s.rng.IntN(lateEvery) > 0 {
					s.sync(r, other)
				}
			}
			if i == 10 && seed%2 == 0 {
				s.compact(all)
			}
			for _, r := range s.replicas {
				if i == 14 {
					r.adopt(s.newest)
				}
			}
		}
		for _, r := range s.replicas {
			s.sync(r, all)
		}
		for _, bytes := range []int{1 << 10, 8 << 10, 60 << 10} {
			s.judgeWriterByWriter(all, bytes)
		}
	})
}

// judgeWriterByWriter gives two new replays all that a replica has, a few writers at a time, and compares them at each step.
func (s *swarm) judgeWriterByWriter(r *replica, bulkBytes int) {
	e := r.epoch
	inBulk, longWay := NewReplay(e.cut).In(epoch.Format9, e.cuts), NewReplay(e.cut).In(epoch.Format9, e.cuts).TheLongWay()
	inBulk.bulkBytes = bulkBytes
	known, held, notices := clock.Vector{}, docs{}, e.docs.records()
	for w, seq := range e.cut {
		known[w] = seq
	}
	for n, i := range s.rng.Perm(len(s.replicas)) {
		w := s.replicas[i].writer
		known[w] = r.clock[w]
		for _, key := range slices.Sorted(maps.Keys(r.overlay)) {
			for _, entry := range r.overlay[key] {
				if notice, ok := NoticeOf(key, &entry); ok && entry.Writer == w {
					held[key], notices = append(held[key], entry), append(notices, notice)
				}
			}
		}
		if n+1 < len(s.replicas) && s.rng.IntN(2) == 0 {
			continue
		}
		e.advance(inBulk, notices, held, known)
		e.advance(longWay, notices, held, known)
		notices = nil
		for _, record := range held.records() {
			if got, want := inBulk.Verdicts().Verdict(record.txn()), longWay.Verdicts().Verdict(record.txn()); got != want {
				s.t.Fatalf("in bulks of %d bytes %s has the verdict %d, and the long way %d", bulkBytes, record.txn(), got, want)
			}
		}
	}
}
