package crdt_test

import (
	"strings"
	"testing"
)

// Depot c retries b's write because of a claim of its own, which then loses. Another depot discards the write.
func TestARetryWhoseCauseFallsShowsOrIsListed(t *testing.T) {
	for name, story := range map[string]string{
		"a conditional delete": `
			a put k {}
			b sync a
			c sync a
			d sync a
			b patch k {"cargo":"grain"}
			a patch! k {"by":"a"}
			c delete! k
			d delete k
			c sync b
			d sync b
			c retry k 0
			d discard k 0
			a sync c
			a sync d`,
		"a conditional creation": `
			b put k {"cargo":"grain"}
			a put! k {"by":"a"}
			c put! k {"by":"c"}
			c sync b
			a sync b
			c retry k 0
			a discard k 0
			a sync c`,
	} {
		w := tell(t, story)
		if all := w.view(w.depots["a"]).describe("k"); !strings.Contains(all, "grain") {
			t.Errorf("after %s, the retried cargo is nowhere in [%s]", name, all)
		}
	}
}
