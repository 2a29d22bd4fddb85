package crdt

import (
	"fmt"
	"testing"
)

func TestAClaimFallsWithTheClaimsThatWroteItsVersion(t *testing.T) {
	const claimed = `
		1 put {"note":1}
		heal
		1 claim-patch {"owner":1}
		2 claim-patch {"owner":2}`
	playStories(t, map[string]string{
		"a value": "only format10" + claimed + `
			2 claim-patch {"result":2}
			1 claim-patch {"result":1}
			heal => lost-claim 2 {"owner":2}; lost-claim 2 {"result":2}; {"note":1,"owner":1,"result":1}`,
		"one that an epoch has found to lose": "only format10" + claimed + `
			2 claim-patch {"result":2}
			1 trails 2
			1 compact
			heal => lost-claim 2 {"owner":2}; lost-claim 2 {"result":2}; {"note":1,"owner":1}`,
		"one that has been discarded since": "only format10" + claimed + `
			2 claim-patch {"result":2}
			1 trails 2
			1 compact
			1 discard
			1 compact
			1 compact
			heal => lost-claim 2 {"result":2}; {"note":1,"owner":1}`,
		"the first of two that have been discarded": "only format10" + claimed + `
			3 hears 2
			3 claim-patch {"paid":2}
			2 claim-patch {"result":2}
			1 hears 2
			1 discard
			1 discard
			1 compact
			1 compact
			heal => lost-claim 3 {"paid":2}; {"note":1,"owner":1}`,
		"the start of a chain that has been discarded": "only format10" + claimed + `
			3 hears 2
			3 claim-patch {"paid":2}
			2 claim-patch {"owner":22}
			1 hears 2
			1 compact
			1 discard
			1 compact
			heal => lost-claim 3 {"paid":2}; {"note":1,"owner":1}`,
		"a removal beside a later one": `
			only format10
			1 put {"a":1,"b":1}
			heal
			1 claim-patch {"a":null}
			2 claim-patch {"a":null}
			3 claim-patch {"b":null}
			2 hears 3
			2 claim-patch {"paid":2}
			heal => lost-claim 2 {"a":null}; lost-claim 2 {"paid":2}; {}`,
		"a removal": `
			only format10
			1 put {"note":1}
			heal
			1 claim-patch {"note":2}
			2 claim-patch {"note":null}
			2 claim-patch {"result":2}
			heal => lost-claim 2 {"note":null}; lost-claim 2 {"result":2}; {"note":2}`,
	})
}

func TestAClaimOnAnyVersionReliesOnlyOnTheDocument(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.mustClaim(o.home, Patch, `{"owner":1}`)
	o.mustClaim(o.away, Patch, `{"owner":3}`)
	o.batch(o.away, o.patchIfItExists("k", `{"note":3}`))
	o.ends(`lost-claim 3 {"owner":3}; {"note":3,"owner":1}`)
}

func TestAVersionNeverReturnsAfterAClaim(t *testing.T) {
	o := newOutage(t, `{"bay":4}`, false, 0)
	seen := map[uint64]bool{o.home.state().Version(): true}
	for n := range 12 {
		o.writeFor(o.home, Patch, []string{`{"by":1}`, `{"by":null}`}[n%2], n%4 != 3, 0)
		version := o.home.state().Version()
		if seen[version] {
			t.Fatalf("write %d brought an old version back", n)
		}
		seen[version] = true
		for _, idle := range []step{o.edit("k", Patch, `{}`, true, 0), o.edit("k", Patch, `{"none":null}`, true, 0), o.edit("k", Put, string(o.home.state().JSON()), true, 0)} {
			if o.batch(o.home, idle); o.home.state().Version() != version {
				t.Fatalf("after write %d, a condition that wrote nothing moved the version", n)
			}
		}
		if n%3 == 0 {
			o.compact(o.home)
		}
	}
}

func TestClaimsOnAWideDocumentsVersionStaySmall(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.mustClaim(o.home, Patch, `{"seat0":1}`)
	for n := range 200 {
		o.batch(o.away, o.edit("k", Patch, fmt.Sprintf(`{"seat%d":3}`, n), true, 0), o.edit("k", Increment, `{"sold":1}`, false, 0))
	}
	for _, e := range o.away.overlay.records() {
		if rec, _ := recordOf(&e); len(rec.after) > 2*fewAuthors {
			t.Fatalf("claim %s names %d others", rec.id, len(rec.after))
		}
	}
	if got := o.heal().JSON(); string(got) != `{"seat0":1}` {
		t.Errorf("the first claim has lost, and the document is %s", got)
	}
}

func (s *swarm) patchIfItExists(key, body string) step {
	edit, err := ParseEdit(Patch, []byte(body))
	if err != nil {
		s.t.Fatal(err)
	}
	edit.Claim, edit.AnyVersion = true, true
	return step{key, func(c *Change, state *State, by Author) ([]Entry, error) { return c.Edit(key, state, edit, by) }}
}

func TestNoVersionReturnsOnceAGuardedBatchIsUndone(t *testing.T) {
	for _, guard := range []string{`{}`, `{"other":null}`} {
		for _, folds := range []bool{false, true} {
			o := newOutage(t, `{"bay":4}`, false, 0)
			first := o.home.state().Version()
			o.batch(o.home, o.edit("k", Patch, guard, true, 0), o.edit("k", Patch, `{"holder":1}`, false, 0))
			if folds {
				o.compact(o.home)
			}
			if o.must(o.home, Patch, `{"holder":null}`); o.home.state().Version() == first {
				t.Errorf("the version came back after the guard %s (with an epoch: %t)", guard, folds)
			}
		}
	}
}
