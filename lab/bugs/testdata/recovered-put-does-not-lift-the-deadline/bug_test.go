package crdt_test

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// B's put takes the deadline away. It is given up, turns up at A in good time, and is retried there.
func TestBugARecoveredPutMakesItsDocumentPermanent(t *testing.T) {
	w := tell(t, `
		a put k {"cargo":1} ttl=900000
		b sync a
		b put k {"cargo":1}`)
	play := func(lines ...string) {
		for _, line := range lines {
			if err := w.step(line); err != nil {
				t.Fatalf("%s: %v", line, err)
			}
		}
	}
	a, lost := w.depots["a"], slices.Clone(w.writes[len(w.writes)-1].docs["k"])
	play("b lose 1", "a sync b", "a compact")

	v, by, change := w.view(a), w.author(a), crdt.NewChange(true)
	state := v.state("k")
	made := storyDocs{"k": change.Recover("k", state, state.Recoverable(lost), by)}
	for _, doc := range change.Finish() {
		made[doc.Key] = crdt.Join(nil, made[doc.Key], doc.Entries)
	}
	w.store(a, by.Dot, made)

	play("a retry k 0", "a wait 1000000")
	if got := w.view(a).describe("k"); got != `{"cargo":1}` {
		t.Errorf("the document is [%s], though its last put had no ttl", got)
	}
}
