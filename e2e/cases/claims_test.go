package cases

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// A lateClaim is made, earlier by the clock, at a node that is away while a rival becomes final.
// The writes and the outcome are in the form of [merge].
type lateClaim struct{ base, late, final, outcome string }

var lateClaims = []lateClaim{
	{``, `put! {"by":"away"}`, `put! {"by":"home"}`, `{"by":"home"} lost-claim:{"by":"away"}`},
	{``, `put {"by":"away"}`, `put! {"by":"home"}`, `{"by":"home"} lost-claim:{"by":"away"}`},
	{`{"by":"away"}`, `put! {"by":"away again"}`, `patch! {"by":"home"}`, `{"by":"home"} lost-claim:{"by":"away again"}`},
	{`{"by":"away"}`, `patch! {"by":"away again"}`, `patch! {"by":"home"}`, `{"by":"home"} lost-claim:{"by":"away again"}`},
	{`{"by":"away"}`, `delete!`, `patch! {"by":"home"}`, `{"by":"home"} lost-claim:{}`},
	{`{"left":1}`, `increment! {"left":-1}`, `increment! {"left":-1}`, `{"left":0} lost-claim:{"left":-1}`},
}

// finality has claims of every kind arrive after an epoch has made their rivals final.
func (t *tables) finality() {
	const home, away = 0, 1
	node := t.swarm.Nodes()[away]
	keyOf := func(i int) string { return fmt.Sprintf("final/%02d", i) }
	book := func(at int) {
		t.ok(at, http.MethodPost, "/v1/batch", fmt.Sprintf(`{"edits":[
			{"op":"put","key":"booked/crane","doc":{"by":%d},"if_absent":true},
			{"op":"put","key":"booked/slot-%[1]d","doc":{"crane":7}},
			{"op":"increment","key":"booked/count","doc":{"n":1}}]}`, at))
	}
	ends := func(key, want string) {
		for _, at := range []int{home, away} {
			got := t.outcome(at, key)
			t.expect(got == want, "node %d has %s as %s, want %s", at, key, got, want)
		}
	}
	t.row("a claim is final once an epoch holds it", func() {
		for i, c := range lateClaims {
			if c.base != "" {
				t.play(away, keyOf(i), []string{"put! " + c.base})
			}
		}
		t.converge()
		t.swarm.Cut(node)
		book(away)
		t.play(away, "booked/slot-1", []string{`patch! {"crane":8}`})
		book(home)
		for i, c := range lateClaims {
			t.play(away, keyOf(i), []string{c.late})
			t.play(home, keyOf(i), []string{c.final})
			t.expect(!t.ok(home, http.MethodGet, "/v1/docs/"+keyOf(i), "").Final, "%s is final before any epoch holds it", keyOf(i))
		}
		t.compacted()
		t.must(until(t.ctx, convergeWithin, func() error {
			for _, doc := range t.list(home, "/v1/docs?prefix=final/").Docs {
				if !doc.Final {
					return errors.New("want " + doc.Key + " to be final")
				}
			}
			return nil
		}))
		t.swarm.Heal(node)
		t.converge()
	})
	for _, moment := range []string{"when it arrives", "in the next epoch"} {
		for i, c := range lateClaims {
			op, _, _ := strings.Cut(c.late, " ")
			t.row(fmt.Sprintf("a late %s does not undo a final claim %s", op, moment), func() { ends(keyOf(i), c.outcome) })
		}
		t.row("a conditional batch is quarantined whole "+moment+", with the claim that built on it", func() {
			ends("booked/crane", `{"by":0} lost-claim:{"by":1}`)
			ends("booked/count", `{"n":1} lost-claim:{"n":1}`)
			ends("booked/slot-0", `{"crane":7}`)
			got := t.outcome(home, "booked/slot-1")
			t.expect(strings.HasPrefix(got, "null ") && strings.Contains(got, `:{"crane":8}`), "booked/slot-1 is %s", got)
		})
		t.compacted()
		t.converge()
	}
}
