package crdt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// finishJob deletes k in a batch that claims another key.
func (s *swarm) finishJob(r *replica, receipt string) []step {
	return []step{s.edit(receipt, Put, fmt.Sprintf(`{"by":%d}`, r.writer), true, 0), s.edit("k", Delete, "", false, 0)}
}

func TestDeletesInBatchesWriteFewEndsEach(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	for i := range 120 {
		s.must(r, Patch, fmt.Sprintf(`{"%d":1}`, i)) // which replaces nothing of the earlier ones
		by, err := s.run(r, true, s.finishJob(r, fmt.Sprint("done/", i))...)
		if ends := len(s.changes[by.Dot]["k"]); err != nil || ends > manyBatches+1 {
			t.Fatalf("delete %d wrote %d Ends, with error %v", i, ends, err)
		}
	}
}

// A rival takes the receipts of all batches but the last.
func TestADeleteInABatchStandsOnlyIfItsKeyStaysEmpty(t *testing.T) {
	for batches, want := range map[int]Verdict{manyBatches + 1: Stands, manyBatches + 2: Falls} {
		s := newSwarm(t, 1, 2)
		here, rival := s.replicas[0], s.replicas[1]
		var last clock.Dot
		for i := range batches {
			receipt := fmt.Sprint("done/", i)
			if i < batches-1 {
				s.batch(rival, s.edit(receipt, Put, `{}`, true, 0))
			}
			s.must(here, Patch, fmt.Sprintf(`{"%d":1}`, i))
			last = clock.Dot{Writer: here.writer, Seq: here.clock[here.writer] + 1}
			s.batch(here, s.finishJob(here, receipt)...)
		}
		if exists := s.heal().Exists(); here.Verdict(last) != want || exists != (want == Falls) {
			t.Errorf("the last of %d batches has verdict %d, and the document exists: %t", batches, here.Verdict(last), exists)
		}
	}
}

func TestNoDocumentOutlivesAStandingBatchThatSawItDeleted(t *testing.T) {
	defer func(n int) { manyBatches = n }(manyBatches)
	rested := 0
	seeds(t, 24, func(t *testing.T, seed uint64) {
		manyBatches = 2 + 2*int(seed%2)
		rested += playJobs(t, seed)
	})
	if !t.Failed() && rested < 50 {
		t.Errorf("only %d batches rested on others", rested)
	}
}

// playJobs has depots put a document and delete it in batches, some of which are rivals. It counts those that rested on others.
func playJobs(t *testing.T, seed uint64) (rested int) {
	s := newSwarm(t, seed, 3)
	gone, caches := map[clock.Dot][]clock.Dot{}, map[*replica]map[string]*cachedDoc{}
	for _, r := range s.replicas {
		caches[r], r.skew = map[string]*cachedDoc{"k": {}}, int64(s.rng.IntN(3))*2500
	}
	r := s.replicas[0]
	for round := range 100 {
		if s.rng.IntN(8) == 0 {
			r = s.anyone()
		}
		s.checkReads(r, "k", caches[r]["k"])
		receipt := fmt.Sprint("done/", round-s.rng.IntN(1+int(seed%4)*10))
		switch dice, state := s.rng.IntN(100), r.state(); {
		case dice < 2 && r.epoch == s.newest:
			s.compact(r)
		case dice < 6:
			s.catchUp(r)
		case dice < 12:
			s.sync(s.anyone(), r)
		case dice < 20:
			s.send(s.anyone(), r, s.anyone().writer, false)
		case !state.Exists() || dice < 30:
			op, body, claim := s.randomEdit(seed%3 == 0)
			if !state.Exists() {
				op, body = Put, fmt.Sprintf(`{"job":%d}`, round)
			}
			_, _ = s.write(r, op, body, claim) // an increment may be refused
		default:
			batch := clock.Dot{Writer: r.writer, Seq: r.clock[r.writer] + 1}
			for _, l := range state.incarnations {
				if l.provisional || l.fate == standing {
					gone[batch] = append(gone[batch], l.id)
				}
			}
			caches[r][receipt] = &cachedDoc{entries: r.entries(receipt)}
			s.checkWrite(r, caches[r], true, s.finishJob(r, receipt)...)
			s.batch(r, s.finishJob(r, receipt)...)
			if len(slices.DeleteFunc(r.entries("k"), func(e Entry) bool { return e.Kind != End || e.txn() != batch })) < len(gone[batch]) {
				rested++
			}
		}
		s.checkStillGone(r, gone)
	}
	s.heal()
	s.checkStillGone(r, gone)
	s.audit(r)
	return rested
}

func (s *swarm) checkStillGone(r *replica, gone map[clock.Dot][]clock.Dot) {
	state := r.state()
	for batch, incarnations := range gone {
		if r.Covers(batch) && !r.Committed(batch) && r.Verdict(batch) == Stands && slices.ContainsFunc(incarnations, state.isRoot) {
			s.t.Fatalf("batch %v stands, and depot %d shows %s", batch, r.writer, state.JSON())
		}
	}
}
