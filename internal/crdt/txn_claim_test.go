package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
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

// overhear passes on one replica's own changes, and not what they build on.
func (s *swarm) overhear(from, to *replica) { s.send(from, to, from.writer, true) }

// Every writer has seen every earlier write. An epoch merely lacks something that one of them builds on.
func TestAnEpochWithAGapMakesNoWriteLose(t *testing.T) {
	plain := func(s *swarm, key string, op Op, body string) step { return s.edit(key, op, body, false, 0) }
	t.Run("a claim, to its depot's later put", func(t *testing.T) {
		s := newSwarm(t, 1, 3)
		a, b, folder := s.replicas[0], s.replicas[1], s.replicas[2]
		s.plainly(a, "ship", Put, `{}`)
		s.sync(a, b)
		s.batch(b, s.edit("k", Put, `{"by":1}`, true, 0), plain(s, "ship", Increment, `{"moves":5}`))
		s.plainly(b, "k", Delete, "")
		s.plainly(b, "k", Put, `{"by":2}`)
		s.overhear(b, folder)
		s.compact(folder)
		s.heal()
		s.wantAt(folder, "k", `{"by":2}`)
		s.wantAt(folder, "ship", `{"moves":5}`)
	})
	t.Run("a put, to a document that its depot had deleted", func(t *testing.T) {
		s := newSwarm(t, 1, 3)
		a, b, folder := s.replicas[0], s.replicas[1], s.replicas[2]
		s.mustClaim(b, Put, `{"by":1}`)
		s.compact(b)
		s.heal()
		s.plainly(a, "log", Put, `{}`)
		s.sync(a, b)
		_, _ = s.run(b, false, plain(s, "k", Delete, ""), plain(s, "log", Patch, `{"left":1}`))
		s.plainly(b, "k", Put, `{"by":2}`)
		s.plainly(b, "k", Delete, "")
		s.plainly(b, "k", Put, `{"by":3}`)
		s.overhear(b, folder)
		s.compact(folder)
		s.heal()
		s.wantAt(folder, "k", `{"by":3}`)
	})
	t.Run("a claim, to one that had been released", func(t *testing.T) {
		s := newSwarm(t, 1, 4)
		a, b, c, folder := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
		s.mustClaim(a, Put, `{}`)
		s.heal()
		s.mustClaim(b, Delete, "")
		s.sync(b, c)
		s.batch(c, s.edit("k", Put, `{}`, true, 0), plain(s, "k", Delete, ""))
		s.sync(c, a)
		s.plainly(a, "k", Put, `{}`)
		s.sync(a, b)
		s.plainly(b, "k", Delete, "")
		s.overhear(b, folder)
		s.compact(folder)
		s.heal()
		s.wantAt(folder, "k", "")
	})
	t.Run("a batch, to a delete that had seen it", func(t *testing.T) {
		s := newSwarm(t, 1, 4)
		a, b, c, folder := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
		s.plainly(a, "k", Put, `{}`)
		s.heal()
		s.plainly(a, "ship", Put, `{}`)
		s.sync(a, b)
		s.batch(b, s.edit("k", Patch, `{"holder":null}`, true, 0), plain(s, "ship", Increment, `{"moves":5}`))
		s.sync(b, c)
		s.plainly(c, "k", Delete, "")
		s.overhear(b, folder)
		s.overhear(c, folder)
		s.compact(folder)
		s.heal()
		s.wantAt(folder, "ship", `{"moves":5}`)
	})
}

// A batch defends a plain creation that it edits. Once that has gone, the key is free.
func TestAClaimPassesADefendedCreationThatIsGone(t *testing.T) {
	defend := func(s *swarm, r *replica) {
		s.batch(r, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"y":2}`, false, 0))
	}
	claim := func(s *swarm, r *replica) {
		s.mustClaim(r, Put, `{"by":1}`)
		if !r.state().Exists() {
			s.t.Fatalf("the claim fell at its own depot, which shows %s", describe(r.state()))
		}
	}
	t.Run("a delete saw it lose, and an epoch holds it waiting", func(t *testing.T) {
		s := newSwarm(t, 1, 4)
		a, b, c, folder := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
		s.plainly(b, "k", Put, `{}`)
		s.compact(b)
		s.heal()
		s.plainly(b, "k", Delete, "")
		s.sync(b, a)
		s.sync(b, c)
		s.plainly(c, "k", Put, `{"x":1}`)
		creation := clock.Dot{Writer: c.writer, Seq: c.clock[c.writer]}
		defend(s, c)
		s.mustClaim(a, Put, `{"z":3}`)
		a.receive(creation, s.changes[creation])
		s.plainly(a, "k", Delete, "")
		s.overhear(c, folder)
		s.compact(folder)
		a.adopt(s.newest)
		claim(s, a)
	})
	t.Run("damage took it", func(t *testing.T) {
		s := newSwarm(t, 1, 2)
		a, b := s.replicas[0], s.replicas[1]
		s.plainly(a, "k", Put, `{"x":1}`)
		defend(s, a)
		last := clock.Dot{Writer: a.writer, Seq: a.clock[a.writer]}
		b.receive(last, s.changes[last])
		claim(s, b)
	})
}

// A claim and its renewal are one transaction. The renewal alone falls here, an epoch after the claim stood.
func TestAClaimDoesNotFallWithTheRenewalOfOneThatItFollowed(t *testing.T) {
	s := newSwarm(t, 1, 3)
	home, first, second := s.replicas[0], s.replicas[1], s.replicas[2]
	s.plainly(home, "k", Put, `{}`)
	s.heal()
	s.mustClaim(first, Patch, `{"holder":"Ada"}`)
	s.heal()
	s.mustClaim(first, Patch, `{"holder":"Ada, still"}`)
	s.mustClaim(second, Delete, "")
	s.sync(second, home)
	s.mustClaim(second, Put, `{"holder":"Bo"}`)
	s.compact(home)
	first.adopt(s.newest)
	s.sync(first, home)
	s.compact(home)
	if got := s.heal(); !got.Exists() {
		t.Fatalf("nobody else wanted the empty key, yet it shows %s", describe(got))
	}
}

// A release and the next claim of the same depot are one transaction too. Here that claim loses to one that has since let go.
func TestAClaimDoesNotFallWithWhatFollowedTheReleaseThatItSaw(t *testing.T) {
	s := newSwarm(t, 1, 3)
	home, first, second := s.replicas[0], s.replicas[1], s.replicas[2]
	s.plainly(home, "k", Put, `{}`)
	s.heal()
	s.mustClaim(first, Delete, "")
	s.heal()
	s.mustClaim(first, Put, `{"holder":"Ada"}`)
	s.mustClaim(second, Put, `{"holder":"Bo"}`)
	s.mustClaim(home, Put, `{"holder":"Cy"}`)
	s.compact(home)
	first.adopt(s.newest)
	s.sync(first, home)
	s.mustClaim(home, Delete, "")
	s.compact(home)
	s.heal()
	s.wantAt(home, "k", `lost-claim 2 {"holder":"Ada"}; {"holder":"Bo"}`)
}

func TestAClaimFromASlowClockRevivesNoBatchThatItSawLose(t *testing.T) {
	s := newSwarm(t, 1, 2)
	b, c := s.replicas[0], s.replicas[1]
	s.must(c, Patch, `{}`)
	s.must(b, Put, `{}`)
	s.mustClaim(c, Patch, `{"a":3}`)
	s.batch(b, s.edit("k", Delete, "", false, 0), s.edit("k", Patch, `{"a":7}`, true, 0))
	s.sync(b, c)
	if got := string(c.state().JSON()); got != `{"a":3}` {
		t.Fatalf("the batch has not lost: the document is %s", got)
	}
	c.skew = -3_600_000
	s.mustClaim(c, Patch, `{"a":35}`)
	if got := string(c.state().JSON()); got != `{"a":35}` {
		t.Errorf("a depot does not show the claim that it has just accepted, but %s", got)
	}
}
