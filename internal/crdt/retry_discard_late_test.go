package crdt

import (
	"fmt"
	"strings"
	"testing"
)

// The third depot claims on the version of a claim that is then discarded, as are many more of the same writer's.
func TestAClaimFallsWithAClaimThatWasDiscardedLongAgo(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 claim-patch {"owner":1}
		2 claim-patch {"owner":2}
		3 hears 2
		3 claim-patch {"paid":2}`+strings.Repeat(`
		2 claim-patch {"result":2}
		2 claim-patch {"note":2}`, 20)+`
		1 hears 2`+strings.Repeat(strings.Repeat(`
		1 discard`, 10)+`
		1 compact`, 4)+`
		1 discard
		1 compact
		1 compact
		heal => lost-claim 3 {"paid":2}; {"owner":1}`)
}

func TestADiscardedClaimLeavesAFewBytesUntilItsDocumentGoes(t *testing.T) {
	const rounds, bytesEach = 200, 4
	o := newOutage(t, `{}`, false, 0)
	kept := func() (entries, bytes int) {
		for _, e := range o.newest.docs["k"] {
			if e.Kind == Settle {
				entries, bytes = entries+1, bytes+len(settlingOf(&e).earlier)
			}
		}
		return entries, bytes
	}
	for round := range rounds {
		o.writeFor(o.home, Patch, fmt.Sprintf(`{"owner":%d}`, round), true, 0)
		o.writeFor(o.away, Patch, `{"owner":-1}`, true, 0)
		o.settle(o.home, "k", &o.heal().Quarantine()[0], false)
		o.compact(o.home)
		o.heal()
	}
	if entries, bytes := kept(); entries != 1 || bytes > rounds*bytesEach {
		t.Errorf("%d discards left %d entries, which name the others in %d bytes", rounds, entries, bytes)
	}
	o.must(o.home, Delete, ``)
	o.must(o.home, Put, `{}`)
	o.compact(o.home)
	if _, bytes := kept(); bytes > 0 {
		t.Errorf("the key's next document has %d bytes of them", bytes)
	}
}
