package crdt

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A depot deletes a booking and then claims its key. Damage takes every copy of the delete.
func TestABatchStandsOrFallsWholeBesideADeleteThatDamageTook(t *testing.T) {
	for name, test := range map[string]struct {
		// seen says that the deleter had the batch, and again that it made and deleted another booking before its claim.
		seen, again, batchComesLast, hasARival bool
	}{
		"the batch raced it":        {},
		"and arrives last":          {batchComesLast: true},
		"another booking came next": {again: true},
		"it beat another delete":    {hasARival: true},
		"the delete saw the batch":  {seen: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 3)
			s.keys = []string{"k", "crane"}
			office, away, reader := s.replicas[0], s.replicas[1], s.replicas[2]
			s.must(away, Put, `{"old":true}`)
			s.compact(away)
			s.heal()
			s.batch(office, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"crane":7}`, false, 0))
			if test.seen {
				s.sync(office, away)
			}
			if test.hasARival {
				s.mustClaim(reader, Delete, ``)
			}
			lost, _ := s.write(away, Delete, ``, false)
			if test.again {
				s.must(away, Put, `{}`)
				s.must(away, Delete, ``)
			}
			s.mustClaim(away, Put, `{"new":true}`)
			if !test.batchComesLast {
				s.sync(office, reader)
			}
			for seq := lost.Seq; seq <= away.clock[away.writer]; seq++ {
				change := clock.Dot{Writer: away.writer, Seq: seq}
				reader.receive(change, s.changes[change].without(func(e Entry) bool { return e.Dot() == lost.Dot }))
			}
			s.sync(office, reader)
			s.audit(reader)
			booking := describe(reader.state())
			if reader.stateOf("crane").Exists() != test.seen || !strings.Contains(booking, `{"new":true}`) {
				t.Fatalf("the crane is [%s], and the booking [%s]", describe(reader.stateOf("crane")), booking)
			}
		})
	}
}

// The claim arrives first and stands. Then it proves to have lost on another key, so the old booking is back.
func TestABatchMayEditADocumentWhoseDeleteIsLostOnceTheClaimHasFallen(t *testing.T) {
	s := newSwarm(t, 1, 3)
	s.keys = []string{"k", "crane", "berth"}
	office, away, rival := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(away, Put, `{"old":true}`)
	s.compact(away)
	s.heal()
	s.batch(rival, s.edit("berth", Put, `{}`, true, 0))
	s.must(away, Delete, ``)
	claim, _ := s.run(away, true, s.edit("k", Put, `{"new":true}`, true, 0), s.edit("berth", Put, `{}`, true, 0))
	s.batch(office, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"crane":7}`, false, 0))
	office.receive(claim.Dot, s.changes[claim.Dot])
	fell := !office.stateOf("crane").Exists()
	s.sync(rival, office)
	if s.audit(office); !fell || !office.stateOf("crane").Exists() {
		t.Fatalf("the batch fell at first: %t; the booking is now [%s]", fell, describe(office.state()))
	}
}

// The hold is cleared away by one depot and taken over by another. Neither is a delete, and both saw the batch.
func TestAClaimDoesNotSpeakForAClearing(t *testing.T) {
	s := newSwarm(t, 1, 2)
	s.keys = []string{"k", "crane"}
	home, away := s.replicas[0], s.replicas[1]
	s.batch(home, s.edit("k", Put, `{}`, true, minute))
	s.batch(home, s.edit("k", Patch, `{"a":1}`, true, 0), s.edit("crane", Put, `{}`, true, 0))
	s.heal()
	s.now += 2 * minute
	s.mustClaim(home, Put, `{"b":1}`)
	s.must(away, Put, `{"c":1}`)
	s.heal()
	s.mustClaim(home, Delete, ``)
	if !home.stateOf("crane").Exists() {
		t.Fatalf("the batch has fallen: %s", describe(home.state()))
	}
}
