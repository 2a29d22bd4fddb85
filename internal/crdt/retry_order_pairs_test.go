package crdt

import (
	"fmt"
	"testing"
)

// lostEdit is what a batch that will lose does to the document k.
type lostEdit struct {
	op                 Op
	body               string
	isOnAVersion, fast bool
}

// retryLostEdits has each edit made in sight of the last, and retried in bulk in every order. That must leave what the last one showed.
func retryLostEdits(t *testing.T, start string, edits ...lostEdit) {
	orders := map[int][][]int{2: {{0, 0}, {1, 0}}, 3: {{0, 0, 0}, {0, 1, 0}, {1, 0, 0}, {1, 1, 0}, {2, 0, 0}, {2, 1, 0}}}
	for _, order := range orders[len(edits)] {
		for _, folds := range []bool{false, true} {
			s := newSwarm(t, 1, 1+len(edits))
			s.loseInTurn(start)
			for i, e := range edits {
				r := s.replicas[i+1]
				if i > 0 {
					s.sync(s.replicas[i], r)
				}
				if e.fast {
					r.skew = hourMs
				}
				s.batch(r, s.edit("berth/1", Put, fmt.Sprintf(`{"by":%d}`, i), true, 0), s.edit("k", e.op, e.body, e.isOnAVersion, 0))
			}
			want := string(s.replicas[len(edits)].state().JSON())
			if got := s.retryInTurn(folds, order...); got != want {
				t.Errorf("%s and %v, in order %v, with folds %v: got %s, want %s", start, edits, order, folds, got, want)
			}
		}
	}
}

func TestARetryInBulkGoesByTheIncrementsThatAWriteOfAnotherShapeHadSeen(t *testing.T) {
	member := lostEdit{op: Increment, body: `{"o":{"p":8}}`, fast: true}
	for _, start := range []string{`{"k":1}`, `{"k":1,"o":{"p":1,"r":2}}`} {
		retryLostEdits(t, start, member, lostEdit{op: Patch, body: `{"o":"sailed"}`})
		retryLostEdits(t, start, member, lostEdit{op: Patch, body: `{"o":5}`})
		retryLostEdits(t, start, member, lostEdit{op: Patch, body: `{"o":null}`})
		retryLostEdits(t, start, member, lostEdit{op: Put, body: `{"k":1,"o":"sailed"}`, isOnAVersion: true})
	}
	retryLostEdits(t, `{"k":1}`, lostEdit{op: Increment, body: `{"o":3}`, fast: true}, lostEdit{op: Patch, body: `{"o":{"q":"x"}}`})
}

func TestARetryInBulkGoesByTheMembersThatAPutOnAVersionHadSeenGo(t *testing.T) {
	const start = `{"k":1,"o":{"p":1,"r":2}}`
	for _, doc := range []string{`{"k":1}`, `{"k":1,"o":"sailed"}`} {
		put := lostEdit{op: Put, body: doc, isOnAVersion: true}
		retryLostEdits(t, start, lostEdit{op: Patch, body: `{"o":{"p":null}}`, fast: true}, put)
		retryLostEdits(t, start, lostEdit{op: Patch, body: `{"o":{"q":"x"}}`, fast: true}, lostEdit{op: Patch, body: `{"o":5}`}, put)
		retryLostEdits(t, start, lostEdit{op: Patch, body: `{"o":{"q":"x"}}`, fast: true}, lostEdit{op: Patch, body: `{"o":5}`, fast: true}, put)
	}
}

func TestARetryInBulkBringsBackNoObjectThatALostClaimRemoved(t *testing.T) {
	retryLostEdits(t, `{"k":1}`,
		lostEdit{op: Increment, body: `{"o":{"p":3}}`, isOnAVersion: true, fast: true},
		lostEdit{op: Patch, body: `{"o":null}`, fast: true},
		lostEdit{op: Put, body: `{"k":1}`})
}
