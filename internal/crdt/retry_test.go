package crdt

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// retryInBulk retries all of a replica's entries, in the order of the list or against it.
func (s *swarm) retryInBulk(r *replica, backwards bool) {
	held := r.state().Quarantine()
	if backwards {
		slices.Reverse(held)
	}
	for _, h := range held {
		err := s.retryOneInBulk(r, &h)
		isHeld := errors.Is(err, ErrHeld) && slices.ContainsFunc(r.state().entries, func(e Entry) bool { return e.Kind == Claim })
		if h.Deletes != errors.Is(err, ErrNotInBulk) && !isHeld {
			s.t.Errorf("the retry of %+v gave %v", h, err)
		}
	}
}

func TestARetryInBulkLeavesAKeyToThePlainCreationThatWonIt(t *testing.T) {
	playStory(t, `
		1 put {"ship":"Ada"}
		1 compact
		2 claim-put {"ship":"Bea"}
		heal
		1 retry-in-bulk
		heal => lost-claim 2 {"ship":"Bea"}; {"ship":"Ada"}
		1 delete
		1 retry-in-bulk
		heal => {"ship":"Bea"}`)
}

func TestARetryStandsThoughItsEntryHasGone(t *testing.T) {
	const (
		deleted = `
			1 put {}
			heal
			1 delete
			2 patch {"a":2}
			2 increment {"n":7}
			heal
			`
		discardedMeanwhile = `
			2 retry
			1 discard
			1 pools
			1 pools
			`
		orphaned = `
			3 put {}
			4 hears 3
			4 increment {"n":7}
			1 overhears 4
			1 compact
			2 adopts`
	)
	lostClaim := func(claim string) string {
		return `
			1 put {}
			heal
			1 claim-patch {"n":1}
			2 ` + claim + `
			heal`
	}
	playStories(t, map[string]string{
		"it raced a delete":          deleted + `1 compact` + "\nheal" + discardedMeanwhile + `heal => {"a":2,"n":7}`,
		"it was not final":           deleted + `heal` + discardedMeanwhile + `heal => {"a":2,"n":7}`,
		"it lost a claim":            lostClaim(`claim-patch {"n":2}`) + discardedMeanwhile + `heal => {"n":2}`,
		"its increment lost a claim": lostClaim(`claim-increment {"n":7}`) + discardedMeanwhile + `heal => {"n":8}`,
		"it was an orphan":           orphaned + discardedMeanwhile + `heal => {"n":7}`,
		"an orphan is discarded just before": orphaned + `
			1 discard
			2 retry
			heal => {"n":7}`,
		"its own writer had deleted the document": `
			1 put {}
			heal
			1 delete
			2 patch {"a":2}
			3 hears 1
			3 hears 2
			3 retry
			2 delete
			2 hears 1
			2 compact
			heal => {"a":2}`,
		"it followed a conditional delete that lost": `
			1 put {}
			heal
			1 claim-patch {"n":1}
			2 claim-patch {"n":2}
			heal
			1 compact
			heal
			1 claim-patch {"by":1}
			2 claim-delete
			2 retry
			1 discard
			heal => conflict /n=1; lost-claim 2 {}; {"by":1,"n":2}`,
		"but not if another retry came first, and was deleted": deleted + `2 retry
			1 retry
			1 delete
			1 pools
			1 pools
			heal => nothing`,
	})
}

// The later write's retry needs the creation to have lost, which the epoch forgets along with the creation's entry.
func TestAnEpochThatSettlesALostCreationUndoesNothingOfALaterWrite(t *testing.T) {
	const creationDiscarded = `
		1 claim-put {"by":1}
		2 claim-put {"by":2}
		2 increment {"n":64}
		1 hears 2
		1 discard
		3 hears 1
		3 compact
		`
	playStories(t, map[string]string{
		"its retry":   creationDiscarded + "1 retry\n" + `heal => {"by":1,"n":64}`,
		"its discard": creationDiscarded + "1 discard\n" + `heal => {"by":1}`,
		"the epoch lacks the write, and forgets the key": `
			1 claim-put {"by":1}
			2 claim-put {"by":2}
			1 hears 2
			1 discard
			2 increment {"n":64}
			3 hears 1
			3 compact
			3 delete
			3 compact
			1 hears 2
			1 retry
			heal => deleted 1 {"n":64}`,
	})
}

func TestARetryInBulkLeavesEachFieldItsLatestValue(t *testing.T) {
	races := map[string]struct{ writes, want string }{
		"each entry has one later field": {`
			2 patch {"x":"old"}
			3 patch {"x":"new","y":"old"}
			2 patch {"y":"new"}`, `{"x":"new","y":"new"}`},
		"objects against plain values": {`
			2 patch {"x":{"old":1}}
			3 patch {"x":"new","y":"old"}
			2 patch {"y":{"new":1}}`, `{"x":"new","y":{"new":1}}`},
		"increments against a value that they cannot add to": {`
			2 patch {"x":"old"}
			3 increment {"x":1,"y":1}
			2 patch {"y":"new"}`, `conflict /y=1; {"x":1,"y":"new"}`},
		"a set keeps the increments that it had not seen": {`
			2 increment {"n":1}
			3 patch {"n":100}
			3 increment {"n":10}
			4 patch {"n":2000}`, `{"n":2011}`},
	}
	for name, race := range races {
		for _, order := range []string{"forwards", "backwards"} {
			t.Run(name+" "+order, func(t *testing.T) {
				playStory(t, "1 put {}\nheal\n1 delete"+race.writes+"\nheal\n1 retry-in-bulk "+order+"\nheal => "+race.want)
			})
		}
	}
}

func TestARetryInBulkYieldsToOneOfAnEarlierEpoch(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 delete
		2 patch {"x":"old","y":2}
		3 patch {"x":"new"}
		heal
		1 retry last
		1 compact
		heal
		2 retry-in-bulk
		heal => {"x":"new","y":2}`)
}

// Depots return one by one, and the operator retries in bulk after each.
func TestARetryInBulkYieldsToOneMadeBeforeItsEntryArrived(t *testing.T) {
	const deleted = `
		1 put {}
		heal
		1 delete`
	playStories(t, map[string]string{
		"values and increments": deleted + `
			2 patch {"x":"old","n":100}
			3 patch {"x":"new","y":"old"}
			3 increment {"n":1}
			2 patch {"y":"new"}
			1 hears 3
			1 retry-in-bulk
			1 compact
			heal
			1 retry-in-bulk
			heal => {"n":101,"x":"new","y":"new"}`,
		"a set does not gain the increments that it had seen": deleted + `
			3 increment {"n":1}
			2 hears 3
			2 patch {"n":100}
			1 hears 3
			1 retry-in-bulk
			heal
			1 retry-in-bulk
			heal => {"n":100}`,
		"a fast clock outdates no later write": deleted + `
			3 skews 86400000
			3 patch {"x":"old"}
			1 hears 3
			1 retry-in-bulk
			2 patch {"x":"new"}
			heal
			1 retry-in-bulk
			heal => {"x":"new"}`,
	})
}

func TestARetryInBulkDeletesNoDocument(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 claim-patch {"by":1}
		2 claim-delete
		heal
		1 retry-in-bulk
		heal => lost-claim 2 {}; {"by":1}`)
}

func TestARetryShortensNoDocumentsLife(t *testing.T) {
	const minute, hour, day = 60_000, 3_600_000, 86_400_000
	for name, c := range map[string]struct {
		winnersTTL, want int64
		deleted          bool
	}{
		"permanent": {0, 0, false}, "longer": {day, day, false}, "shorter": {minute, hour, false}, "absent": {0, hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 2)
			winner, loser := s.replicas[0], s.replicas[1]
			_, _ = s.run(winner, true, s.edit("k", Put, `{"by":1}`, true, c.winnersTTL))
			_, _ = s.run(loser, true, s.edit("k", Put, `{"by":2}`, true, hour))
			s.heal()
			if s.compact(winner); c.deleted {
				s.must(winner, Delete, "")
			}
			held := winner.state().Quarantine()
			if len(held) != 1 || held[0].TTL != hour {
				t.Fatalf("the quarantine has %+v", held)
			}
			s.settle(winner, "k", &held[0], true)
			left := max(s.heal().Expires()-s.now, 0)
			if left > c.want || left <= c.want-minute {
				t.Errorf("the document has %d ms to live, want %d", left, c.want)
			}
		})
	}
}

func TestARetryInBulkLetsNoEntrysDeadlineTakeAnothersValues(t *testing.T) {
	s := newSwarm(t, 1, 3)
	r := s.replicas[0]
	s.must(r, Put, `{}`)
	s.heal()
	s.must(r, Delete, "")
	_, _ = s.run(s.replicas[1], false, s.edit("k", Patch, `{"note":"draft"}`, false, 60_000))
	s.must(s.replicas[2], Patch, `{"cargo":"grain"}`)
	s.heal()
	for _, want := range []error{nil, ErrNotInBulk} {
		_, err := s.run(r, true, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
			return c.RetryInBulk("k", state, &state.Quarantine()[0], by)
		}})
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}

func TestARetryInBulkGoesByWhatTheWritersHadSeen(t *testing.T) {
	const deleted = `
		1 put {}
		heal
		1 delete`
	const late = `
		epochs at 1
		epochs at 2
		heal
		epochs at 1
		heal
		1 retry-in-bulk
		`
	playWithEpochs(t, map[string]string{
		"a slow clock": deleted + `
			3 patch {"x":"old"}
			2 hears 3
			2 skews -1500
			2 patch {"x":"new"}
			1 hears 3
			1 retry-in-bulk` + late + `heal => {"x":"new"}`,
		"a slow clock, in a claim": `
			1 put {}
			heal
			1 claim-patch {"x":"winner"}
			3 claim-patch {"x":"old"}
			2 hears 3
			2 skews -1500
			2 claim-patch {"x":"new"}
			1 compact
			3 adopts
			1 hears 3
			1 retry-in-bulk
			1 shows lost-claim 3 {"x":"old"}; {"x":"winner"}
			1 delete
			1 retry-in-bulk
			heal
			epochs at 1
			heal
			1 retry-in-bulk
			heal => {"x":"new"}`,
		"the retried value has been deleted since": deleted + `
			1 skews 60000
			3 skews 60000
			3 patch {"x":"old"}
			1 hears 3
			1 retry-in-bulk
			heal
			1 delete
			2 patch {"x":"new"}` + late + `heal => {"x":"new"}`,
		"a set had seen no increments": deleted + `
			3 increment {"n":1}
			2 patch {"n":100}
			1 hears 3
			1 retry-in-bulk` + late + `heal => {"n":101}`,
		"a set had seen some": deleted + `
			3 increment {"n":1}
			2 hears 3
			2 patch {"n":100}
			3 increment {"n":10}
			1 hears 3
			1 retry-in-bulk` + late + `heal => {"n":110}`,
		"later increments bring back those that an object beat": deleted + `
			3 increment {"n":1}
			4 patch {"n":{"x":"in"}}
			2 increment {"n":10}
			1 hears 4
			1 retry-in-bulk
			1 hears 3
			1 retry-in-bulk` + late + `heal => {"n":11}`,
	})
}

// The epochs have forgotten the deleted document by the time that the retry arrives.
func TestADiscardDoesNotUndoALateRetryOfAnOrphan(t *testing.T) {
	const (
		created = "1 put {}\n2 hears 1\n4 hears 1\n"
		retried = `
			3 overhears 2
			3 compact
			3 put {"own":1}
			3 retry
			4 delete
			1 hears 2
			1 adopts
			4 adopts
			`
		epochs    = "1 pools-heard\n1 pools-heard\n4 adopts\n"
		discarded = "1 hears 4\n1 discard\n" + epochs
		shown     = `heal => {"own":1,"x":7}`
		listed    = `heal => lost-claim 3 {"x":7}; {"own":1}`
	)
	playWithEpochs(t, map[string]string{
		"a value":            created + `2 patch {"x":7}` + retried + discarded + shown,
		"a claim":            created + `2 claim-patch {"x":7}` + retried + discarded + shown,
		"an increment":       created + `2 increment {"x":7}` + retried + discarded + shown,
		"a summed increment": created + `2 increment {"x":7}` + retried + epochs + discarded + listed,
	})
}

// The first renewal waits where the entry is settled, and so is no part of it. When it stands, the second has replaced its value.
func TestAnOvertakenRenewalGoesWithItsEntry(t *testing.T) {
	for _, endsLate := range []bool{false, true} {
		s := newSwarm(t, 1, 5)
		s.keys = []string{"k", "log", "note"}
		home, renewer, logger, stuck, noter := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3], s.replicas[4]
		plainly := func(r *replica, steps ...step) { _, _ = s.run(r, false, steps...) }
		want := `{"y":1}`
		if endsLate { // a batch waits to the end, so no fold ends what has expired
			s.plainly(noter, "note", Put, `{}`)
			s.sync(noter, stuck)
			plainly(stuck, s.edit("k", Put, `{"w":1}`, false, 0), s.edit("note", Patch, `{"n":1}`, false, 0))
			s.send(stuck, home, stuck.writer, true)
			s.compact(home)
			renewer.adopt(s.newest)
			logger.adopt(s.newest)
		}
		s.plainly(logger, "log", Put, `{}`)
		s.sync(logger, renewer)
		plainly(renewer, s.edit("k", Put, `{"x":1}`, false, 2*minute))
		plainly(renewer, s.edit("k", Patch, `{"x":2}`, false, 3*minute), s.edit("log", Patch, `{"n":1}`, false, 0))
		plainly(renewer, s.edit("k", Patch, `{"x":3}`, false, 4*minute))
		plainly(home, s.edit("k", Put, `{}`, false, minute))
		s.send(renewer, home, renewer.writer, true)
		s.now += 10 * minute
		s.must(home, Put, want)
		held := home.state().At(s.now).Quarantine()
		s.settle(home, "k", &held[slices.IndexFunc(held, func(h Held) bool { return h.Writer == renewer.writer })], false)
		s.sync(renewer, home)
		for range 2 {
			if got := describe(home.state().At(s.now)); strings.Contains(got, "expired 2") || !strings.HasSuffix(got, want) {
				t.Errorf("on epoch %d it reads %s", home.epoch.number, got)
			}
			s.compact(home)
		}
	}
}

func (s *swarm) retryOneInBulk(r *replica, h *Held) error {
	_, err := s.run(r, true, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
		now := state.Quarantine()
		return c.RetryInBulk("k", state, &now[slices.IndexFunc(now, func(x Held) bool { return compareHeld(&x, h) == 0 })], by)
	}})
	return err
}
