package crdt

import (
	"slices"
	"strings"
	"testing"
)

// Home's creation, with its longer life, is all that keeps away's cargo listed.
func TestAClearedCreationStaysListedWhateverBecomesOfItsRival(t *testing.T) {
	discardRival := func(o outage) {
		held := o.home.state().At(o.now).Quarantine()
		o.settle(o.home, "k", &held[slices.IndexFunc(held, func(h Held) bool { return h.Reason == LostClaim })], false)
	}
	for name, c := range map[string]struct {
		takesOver, rivalIsLater bool
		then                    func(o outage)
	}{
		"renewed":            {then: func(o outage) { o.writeFor(o.home, Patch, `{}`, false, day) }},
		"released":           {then: func(o outage) { o.writeFor(o.home, Delete, ``, true, 0) }},
		"shortened":          {then: func(o outage) { o.writeFor(o.office, Patch, `{}`, false, minute) }},
		"deleted":            {then: func(o outage) { o.writeFor(o.home, Delete, ``, false, 0) }},
		"discarded":          {takesOver: true, then: discardRival},
		"renewed, discarded": {takesOver: true, rivalIsLater: true, then: discardRival},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, "", false, 0)
			o.writeFor(o.home, Put, `{"quay":"B"}`, false, day)
			o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
			if c.rivalIsLater {
				o.writeFor(o.home, Patch, `{}`, false, day)
			}
			o.now += 2 * minute
			o.writeFor(o.away, Patch, `{"seen":true}`, c.takesOver, 0)
			o.heal()
			c.then(o)
			o.heal()
			for range 3 {
				if got := describe(o.home.state().At(o.now)); !strings.Contains(got, `expired 3 {"cargo":"cod"}`) {
					t.Fatalf("on epoch %d, the key has %s", o.home.epoch.number, got)
				}
				o.compact(o.home)
			}
		})
	}
}

// Away knows only home's half of the document, gives it a minute, and then clears it away.
func TestAllOfAMergedDocumentIsListedThoughOnlyHalfWasCleared(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.home, Put, `{"quay":"B"}`, false, 0)
	o.sync(o.home, o.away)
	o.writeFor(o.office, Put, `{"cargo":"cod"}`, false, minute)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.writeFor(o.away, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.writeFor(o.away, Delete, ``, false, 0)
	o.ends(`expired 1 {"quay":"B"}; expired 2 {"cargo":"cod"}; expired 3 {}`)
}

// The claim's clock is a little ahead. The fold ends home's creation, whose renewal the claim beat, before the other's deadline.
func TestAFoldThatEndsTheRivalLeavesAClearedCreationListed(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute/10)
	o.writeFor(o.home, Put, `{"quay":"B"}`, false, minute/10)
	o.sync(o.home, o.away)
	o.writeFor(o.away, Patch, `{}`, false, minute/4)
	o.writeFor(o.home, Patch, `{}`, false, minute/3)
	o.away.skew = minute / 2
	o.writeFor(o.away, Delete, ``, true, 0)
	o.ends(`expired 1 {"quay":"B"}; expired 3 {"cargo":"cod"}; expired 3 {}`)
}
