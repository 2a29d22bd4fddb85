package crdt_test

import (
	"strings"
	"testing"
)

// Depot a retries an entry before all of it has arrived. Depot b retries all of it, and a then discards the rest.
func TestALongerRetryShowsOrIsListed(t *testing.T) {
	w := tell(t, `
	a put k {}
	b sync a
	a delete k
	b patch k {"ship":"Ada"}
	a sync b
	b patch k {"cargo":"grain"}
	b sync a
	a retry k 0
	a hear b
	b retry k 0
	a discard k 0
	a sync b
	a compact`)
	if all := w.view(w.depots["a"]).describe("k"); !strings.Contains(all, "grain") {
		t.Errorf("the retried cargo is nowhere in [%s]", all)
	}
}
