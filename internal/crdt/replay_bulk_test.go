package crdt

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Depots book, and mostly hear of one another in time. Now and then one writes without a condition, or sets a deadline, and an epoch takes the start.
func TestClaimsThatAreCheckedInBulkGetTheVerdictsOfTheLongWay(t *testing.T) {
	seedsInBothFormats(t, 150, func(t *testing.T, seed uint64) {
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
			if i == 20 && seed%2 == 0 {
				s.compact(all)
			}
			if i >= 30 {
				s.replicas[i%4].adopt(s.newest)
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
	inBulk, longWay := NewReplay(e.cut).In(e.Format(), e.cuts), NewReplay(e.cut).In(e.Format(), e.cuts).TheLongWay()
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

// A claim on an empty key may pass any release, so only what it builds on can make it fall.
func TestAClaimInABulkFallsWithWhatAnEpochFoundToFall(t *testing.T) {
	lost := clock.Dot{Writer: 1, Seq: 1}
	replay := NewReplay(clock.Vector{1: 1})
	replay.bulkBytes = 1 << 10
	replay.bases.keep(baselineName{key: "k"}, weighedBaseline{&baseline{fallen: []fall{{txn: lost}}}, 1})
	rec := record{
		id: clock.Dot{Writer: 2, Seq: 1}, last: 1, after: []dependency{{lost, lost.Seq, mustStand}},
		parts: []part{{key: "k", paths: []Path{""}, flags: foundEmpty}},
	}
	_, err := replay.Add([]Entry{rec.entry()}, clock.Vector{1: 1, 2: 1}, func(string) ([]Entry, error) { return nil, nil })
	if got := replay.Verdicts().Verdict(rec.id); err != nil || got != Falls {
		t.Errorf("its verdict is %d (%v)", got, err)
	}
}
