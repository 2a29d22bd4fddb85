package cases

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// atOnce sends one request to each of the first nodes, all at the same moment.
func (t *tables) atOnce(nodes int, method, path string, body func(node int) string) {
	replies := make([]reply, nodes)
	t.everyNode(func(node int) {
		if node < nodes {
			replies[node] = t.ask(node, method, path, body(node))
		}
	})
	for _, r := range replies {
		t.expect(r.ok(), "want 200 from %v", r.Call)
	}
}

// ties has two depots write in the same millisecond. A read gives only the losers'
// timestamps, so a third depot then beats both, which shows which pairs were ties.
func (t *tables) ties() {
	const pairs = 100
	t.row("the later of two writes shows, and a tie goes the same way everywhere", func() {
		nodes := t.swarm.Nodes()
		t.swarm.Cut(nodes[1])
		t.swarm.Cut(nodes[2])
		for i := range pairs {
			t.atOnce(2, http.MethodPatch, fmt.Sprintf("/v1/docs/tie/%03d", i), func(node int) string { return fmt.Sprintf(`{"v":%d}`, node) })
			t.atOnce(2, http.MethodPost, "/v1/batch", func(node int) string {
				return fmt.Sprintf(`{"edits":[{"op":"put","key":"tied-claim/%03d","doc":{"v":%d},"if_absent":true}]}`, i, node)
			})
		}
		time.Sleep(2 * time.Millisecond)
		for i := range pairs {
			t.ok(2, http.MethodPatch, fmt.Sprintf("/v1/docs/tie/%03d", i), `{"v":2}`)
		}
		t.swarm.Heal(nodes[1])
		t.convergeAmong(nodes[:2])
		shown := t.list(1, "/v1/docs?prefix=tie/").Docs
		t.swarm.Heal(nodes[2])
		t.compacted()
		t.converge()

		ties := 0
		for _, doc := range shown {
			var winner, loser time.Time
			for _, c := range t.holds(0, doc.Key, `{"v":2}`).Conflicts["/v"] {
				at, err := time.Parse(time.RFC3339, c.Time)
				t.must(err)
				if c.Value == doc.Value["v"] {
					winner = at
				} else {
					loser = at
				}
			}
			t.expect(len(doc.Conflicts["/v"]) == 1 && !loser.IsZero() && !winner.Before(loser), "%+v showed the write of %v over that of %v", doc, winner, loser)
			if winner.Equal(loser) {
				ties++
			}
		}
		t.expect(len(shown) == pairs && ties > 0, "want %d documents and a tie, not %d and %d", pairs, len(shown), ties)
		for i := range pairs {
			got := t.outcome(2, fmt.Sprintf("tied-claim/%03d", i))
			t.expect(slices.Contains([]string{`{"v":0} lost-claim:{"v":1}`, `{"v":1} lost-claim:{"v":0}`}, got), "claim %d ends as %s", i, got)
		}
	})
}

func (t *tables) crowdedField() {
	const turns = 100
	t.row("a field that all wrote at once has no conflicts once it is written while quiet", func() {
		nodes := len(t.urls)
		for turn := range turns {
			t.atOnce(nodes, http.MethodPost, "/v1/batch", func(node int) string {
				return fmt.Sprintf(`{"edits":[{"op":"patch","key":"crowded","doc":{"v":%d}},{"op":"increment","key":"crowded","doc":{"n":1}}]}`, turn*nodes+node)
			})
			if turn == turns/2 {
				t.compacted()
			}
		}
		t.converge()
		t.ok(1, http.MethodPatch, "/v1/docs/crowded", `{"v":"last"}`)
		want := fmt.Sprintf(`{"n":%d,"v":"last"}`, turns*nodes)
		for range 2 {
			t.converge()
			got := t.outcome(0, "crowded")
			t.expect(got == want, "got %s, want %s", got, want)
			t.compacted()
		}
	})
}

func (t *tables) rottenLog() {
	const away, kills, writes = 1, 8, 10
	t.row("a flipped bit in an offline node's log costs no write, and no Idempotency-Key", func() {
		node := t.swarm.Nodes()[away]
		t.converge()
		t.swarm.Cut(node)
		for kill := range kills {
			write := func() {
				for i := range writes {
					t.ok(away, http.MethodPost, "/v1/increment/rotten", `{"n":1}`, "Idempotency-Key", fmt.Sprint("rotten", kill, "/", i))
				}
			}
			write()
			node.Kill()
			t.flipBit(filepath.Join(node.DataDir, "log"))
			t.must(node.Launch())
			t.await(away, "/readyz")
			t.holds(away, "rotten", fmt.Sprintf(`{"n":%d}`, (kill+1)*writes))
			write()
		}
		t.swarm.Heal(node)
		t.converge()
		t.holds(0, "rotten", fmt.Sprintf(`{"n":%d}`, kills*writes))
	})
}

// flipBit flips one bit in one of a log's files. It avoids the zeros and the padding at its end, which are not yet in use.
func (t *tables) flipBit(dir string) {
	const padding = 0xa5 // docs/formats/log.md
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	t.must(err)
	for _, i := range rand.Perm(len(paths)) {
		data, err := os.ReadFile(paths[i])
		t.must(err)
		used := len(bytes.TrimRight(data, "\x00"))
		for used > 0 && data[used-1] == padding {
			used--
		}
		if used > 0 {
			at := rand.IntN(used)
			data[at] ^= 1 << rand.IntN(8)
			t.test.Logf("flipped a bit of byte %d of %d in %s", at, used, paths[i])
			t.must(os.WriteFile(paths[i], data, 0o600))
			return
		}
	}
}
