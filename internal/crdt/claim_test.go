package crdt

import (
	"fmt"
	"testing"
)

// batch makes one write of several edits, at least one of which has a condition.
func (s *swarm) batch(r *replica, steps ...step) {
	s.t.Helper()
	if _, err := s.run(r, true, steps...); err != nil {
		s.t.Fatal(err)
	}
}

// plainly makes one edit that has no condition.
func (s *swarm) plainly(r *replica, key string, op Op, body string) {
	s.t.Helper()
	if _, err := s.run(r, false, s.edit(key, op, body, false, 0)); err != nil {
		s.t.Fatal(err)
	}
}

func (s *swarm) wantAt(r *replica, key, want string) {
	s.t.Helper()
	if got := describe(r.stateOf(key)); got != want {
		s.t.Fatalf("replica %d shows %s as\n\t%s\nand not\n\t%s", r.writer, key, got, want)
	}
}

func TestAConditionalPutUndoesNothingThatItHadNotSeen(t *testing.T) {
	const doc, saved = `{"berth":1,"crew":{"ann":true,"bob":true}}`, `{"berth":2,"crew":{"ann":true,"bob":true}}`
	for name, race := range map[string]struct {
		op         Op
		body, want string
	}{
		"a removal":  {Patch, `{"crew":{"bob":null}}`, `{"berth":2,"crew":{"ann":true}}`},
		"a put":      {Put, `{"berth":1,"crew":{"ann":true}}`, `{"berth":2,"crew":{"ann":true}}`},
		"a delete":   {Delete, "", `deleted 2 {"berth":2}`},
		"a new name": {Patch, `{"name":"Ada"}`, `{"berth":2,"crew":{"ann":true,"bob":true},"name":"Ada"}`},
	} {
		for _, folded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, folded %t", name, folded), func(t *testing.T) {
				s := newSwarm(t, 1, 2)
				a, b := s.replicas[0], s.replicas[1]
				s.plainly(a, "k", Put, doc)
				s.heal()
				s.mustClaim(b, Put, saved)
				s.plainly(a, "k", race.op, race.body)
				if folded {
					s.compact(a)
				}
				s.heal()
				s.wantAt(a, "k", race.want)
			})
		}
	}
}

func TestAConditionalPutKeepsTheConflictsOfOtherFields(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.plainly(a, "k", Put, `{"bay":1}`)
	s.heal()
	s.plainly(b, "k", Patch, `{"state":"unsafe"}`)
	s.plainly(a, "k", Patch, `{"state":"held"}`)
	s.heal()
	s.mustClaim(a, Put, `{"bay":2,"state":"held"}`)
	s.wantAt(a, "k", `conflict /state="unsafe"; {"bay":2,"state":"held"}`)
}

func TestAConditionalPutIsARivalOfEveryClaimOnItsDocument(t *testing.T) {
	type claim struct {
		op   Op
		body string
	}
	put := claim{Put, `{"a":2}`}
	for _, rival := range []claim{{Patch, `{"other":1}`}, {Patch, `{"":{"x":1}}`}, {Put, `{"a":1,"b":1}`}, {Put, `{"a":1}`}, {Delete, ""}} {
		for _, order := range [][2]claim{{put, rival}, {rival, put}} {
			for _, folded := range []bool{false, true} {
				s := newSwarm(t, 1, 2)
				a, b := s.replicas[0], s.replicas[1]
				s.plainly(a, "k", Put, `{"a":1}`)
				s.heal()
				s.mustClaim(a, order[0].op, order[0].body)
				s.mustClaim(b, order[1].op, order[1].body)
				if folded {
					s.compact(a)
				}
				if held := s.heal().Quarantine(); len(held) != 1 || held[0].Writer != b.writer {
					t.Errorf("%v, folded %t: %s", order, folded, describe(a.state()))
				}
			}
		}
	}
}

func TestADocumentIsNotFinalWhileAnEditOfItMayFall(t *testing.T) {
	for name, take := range map[string]func(*swarm) []step{
		"a claim": func(s *swarm) []step { return []step{s.edit("k", Patch, `{"job":null}`, true, 0)} },
		"a plain edit beside a claim": func(s *swarm) []step {
			return []step{s.edit("lock", Put, `{}`, true, 0), s.edit("k", Patch, `{"job":null}`, false, 0)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 1)
			r := s.replicas[0]
			isFinal := func() bool { return r.state().IsFinal(Resolve(r.epoch.docs["k"], Committed(r.epoch.cut))) }
			s.plainly(r, "k", Put, `{"name":"queue"}`)
			s.compact(r)
			s.plainly(r, "k", Patch, `{"job":1}`)
			if s.batch(r, take(s)...); isFinal() {
				t.Fatal("the queue is final, though a rival may yet take the job")
			}
			if s.compact(r); !isFinal() {
				t.Fatal("the queue is not final, though an epoch holds every write")
			}
		})
	}
}

func TestAKeyThatABatchCreatedAndReleasedCanBeClaimed(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	s.batch(r, s.edit("k", Put, `{"a":1}`, false, 0), s.edit("k", Delete, "", true, 0))
	s.mustClaim(r, Put, `{"by":1}`)
	s.wantAt(r, "k", `{"by":1}`)
}

// The writer orders earlier claims by their Time and the replay by their turns. A slow clock makes the two differ.
func TestAClaimOnTwoFieldsStandsWhateverTheOrderOfEarlierClaims(t *testing.T) {
	s := newSwarm(t, 1, 3)
	a, b, slow := s.replicas[0], s.replicas[1], s.replicas[2]
	slow.skew = -1500
	s.plainly(a, "k", Put, `{}`)
	s.mustClaim(a, Patch, `{"slot":"free"}`)
	s.heal()
	s.mustClaim(slow, Patch, `{"crane":1}`)
	s.heal()
	s.mustClaim(b, Patch, `{"slot":{"ship":"Ada"}}`)
	s.mustClaim(b, Patch, `{"crane":2,"slot":{"ship":"Bo"}}`)
	s.wantAt(b, "k", `{"crane":2,"slot":{"ship":"Bo"}}`)
}
