package cases

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A merge is two lists of concurrent writes to one document, and their outcome.
// A write is "OP BODY"; "OP! BODY" makes it conditional on what its node holds.
type merge struct {
	name, base    string
	first, second []string // the second are made later
	// outcomes are those allowed. Each is the document, then each superseded value as
	// "PATH=VALUE", wherever it is listed, then each quarantine entry as "REASON:VALUES".
	outcomes []string
}

func row(name, base, first, second string, outcomes ...string) merge {
	return merge{name, base, strings.Split(first, "; "), strings.Split(second, "; "), outcomes}
}

var merges = []merge{
	row("different fields", `{"in":{"k":0}}`, `patch {"in":{"a":1}}`, `patch {"in":{"b":2}}`, `{"in":{"a":1,"b":2,"k":0}}`),
	row("creating the same key", ``, `put {"a":1}`, `put {"b":2}`, `{"a":1,"b":2}`),
	row("the same field", `{"a":0}`, `patch {"a":1}`, `patch {"a":2}`, `{"a":2} /a=1`),
	row("equal values", `{"a":0}`, `patch {"a":1}`, `patch {"a":1}`, `{"a":1}`),
	row("puts that change different fields", `{"a":0,"b":0}`, `put {"a":1,"b":0}`, `put {"a":0,"b":2}`, `{"a":1,"b":2}`),
	row("a patch writes all that it names", `{"a":0}`, `patch {"a":1}`, `patch {"a":0}`, `{"a":0} /a=1`),
	row("arrays are whole values", `{"a":[]}`, `patch {"a":[1]}`, `patch {"a":[2]}`, `{"a":[2]} /a=[1]`),
	row("an edit, then its object replaced", `{"in":{}}`, `patch {"in":{"a":1}}`, `patch {"in":7}`, `{"in":7} /in/a=1`),
	row("an object replaced, then edited", `{"in":{}}`, `patch {"in":7}`, `patch {"in":{"a":1}}`, `{"in":{"a":1}} /in=7`),
	row("a write and a removal", `{"a":0,"b":0}`, `patch {"a":1}`, `patch {"a":null,"b":null}`, `{"a":1}`),
	row("a write and its object's removal", `{"in":{"a":0}}`, `patch {"in":{"b":1}}`, `patch {"in":null}`, `{"in":{"b":1}}`),
	row("a write and a put without it", `{"a":0,"b":0}`, `patch {"a":1}`, `put {"c":2}`, `{"a":1,"c":2}`),
	row("increments", `{"n":10}`, `increment {"n":1}; increment {"n":2}`, `increment {"n":-7}`, `{"n":6}`),
	row("increments that create", ``, `increment {"n":1}`, `increment {"n":1}`, `{"n":2}`),
	row("an increment and a set", `{"n":10}`, `increment {"n":1}`, `increment {"n":5}; patch {"n":100}`, `{"n":101}`),
	row("two sets, each after an increment", `{"n":10}`, `increment {"n":1}; patch {"n":100}`, `increment {"n":2}; patch {"n":200}`, `{"n":201} /n=100`),
	row("a put that leaves a counter as it was", `{"n":10}`, `increment {"n":1}`, `increment {"n":2}; put {"n":12,"a":1}`, `{"a":1,"n":13}`),
	row("an increment and a removal", `{"n":10}`, `increment {"n":1}`, `increment {"n":5}; patch {"n":null}`, `{"n":1}`),
	row("an edit, then a delete", `{"k":0}`, `patch {"a":1}; patch {"b":2}`, `delete`, `null deleted:{"a":1,"b":2}`),
	row("a delete, then an edit", `{"k":0}`, `delete`, `increment {"n":3}`, `null deleted:{"n":3}`),
	row("an edit and a re-creation", `{"k":0}`, `delete; put {"new":1}`, `patch {"a":1}`, `{"new":1} deleted:{"a":1}`),
	row("an edit and a conditional put", `{"k":0}`, `put! {"new":1}`, `patch {"a":1}`, `{"a":1,"new":1}`),
	row("a delete and a put that changed nothing", `{"k":0}`, `delete`, `put {"k":0}`, `null deleted:{"k":0}`),
	row("a delete and a put that changed one field", `{"a":0,"k":0}`, `delete`, `put {"a":1,"k":0}`, `null deleted:{"a":1,"k":0}`),
	row("two deletes", `{"k":0}`, `delete`, `delete`, `null`),
	row("two conditional deletes", `{"k":0}`, `delete!`, `delete!`, `null lost-claim:{}`),
	row("a conditional delete and a conditional patch", `{"k":0}`, `delete!`, `patch! {"k":1}`, `null lost-claim:{"k":1}`, `null deleted:{"k":1}`, `{"k":1} lost-claim:{}`),
	row("claims to a key", ``, `put! {"a":1}`, `put! {"b":2}`, `{"a":1} lost-claim:{"b":2}`, `{"b":2} lost-claim:{"a":1}`),
	row("empty claims", ``, `put! {}`, `put! {}`, `{} lost-claim:{}`),
	row("claims to replace", `{"k":0}`, `put! {"a":1}`, `put! {"b":2}`, `{"a":1} lost-claim:{"b":2,"k":null}`, `{"b":2} lost-claim:{"a":1,"k":null}`),
	row("a removal and a conditional put", `{"k":0}`, `put! {"k":0,"new":1}`, `patch {"k":null}`, `{"new":1}`),
	row("a delete and a conditional put", `{"k":0}`, `put! {"k":0,"new":1}`, `delete`, `null deleted:{"new":1}`),
	row("a claim and a plain creation", ``, `put {"a":1}`, `put! {"b":2}`, `{"a":1} lost-claim:{"b":2}`, `{"b":2} lost-claim:{"a":1}`),
	row("claims to a field", `{"k":0}`, `patch! {"a":1}`, `patch! {"a":2}`, `{"a":1,"k":0} lost-claim:{"a":2}`, `{"a":2,"k":0} lost-claim:{"a":1}`),
	row("claims to different fields", `{"k":0}`, `patch! {"a":1}`, `patch! {"b":2}`, `{"a":1,"b":2,"k":0}`),
	row("conditional increments", `{"n":0}`, `increment! {"n":1}`, `increment! {"n":1}`, `{"n":1} lost-claim:{"n":1}`),
	row("old writes that raced nothing", `{"k":0}`, `patch! {"a":1}; delete; put! {"b":2}; increment {"n":1}`, ``, `{"b":2,"n":1}`),
}

// merges plays every merge twice, with the node that is away writing first and
// second. It stays away through two compactions.
func (t *tables) merges() {
	const home, away = 0, 1
	node := t.swarm.Nodes()[away]
	each := func(f func(m merge, key string, first, second int)) {
		for i, m := range merges {
			f(m, fmt.Sprintf("merge/%02d-away-first", i), away, home)
			f(m, fmt.Sprintf("merge/%02d-home-first", i), home, away)
		}
	}
	t.row("a node that is cut off serves its old view, marked stale, and cannot compact", func() {
		each(func(m merge, key string, _, _ int) {
			if m.base != "" {
				t.ok(home, http.MethodPut, "/v1/docs/"+key, m.base)
			}
		})
		t.converge()
		old := t.ok(away, http.MethodGet, "/v1/status", "")
		t.swarm.Cut(node)
		each(func(m merge, key string, first, second int) {
			t.play(first, key, m.first)
			time.Sleep(time.Millisecond) // or the two may share a timestamp, and neither is later
			t.play(second, key, m.second)
		})
		t.compacted()
		t.compacted()
		t.awaitOffline(away)
		t.ok(away, http.MethodGet, "/readyz", "")
		r := t.ok(away, http.MethodGet, "/v1/docs/ballast/1", "")
		t.expect(r.AnswerHeader["Tideline-Stale"] == "true" && canonical(r.Epoch) == canonical(old.Epoch), "want the old view, stale, from %v", r.Call)
		t.refused(t.ask(away, http.MethodPost, "/v1/epochs", ""), http.StatusServiceUnavailable, "no_quorum")
		t.swarm.Heal(node)
		each(func(m merge, key string, _, _ int) {
			if strings.HasPrefix(m.name, "a delete and a put") {
				t.awaitOutcome(home, key, m.outcomes[0])
			}
		})
		t.converge()
	})
	seen := map[string]string{}
	each(func(_ merge, key string, _, _ int) { seen[key] = t.outcome(home, key) })
	t.compacted()
	t.converge()
	each(func(m merge, key string, _, _ int) {
		t.row(fmt.Sprintf("%s (%s)", m.name, key), func() {
			t.expect(slices.Contains(m.outcomes, seen[key]), "got %s, want one of %q", seen[key], m.outcomes)
			after := t.outcome(away, key)
			t.expect(after == seen[key], "a compaction changed %s into %s", seen[key], after)
		})
	})
	t.settle(home, away)
}

// awaitOutcome is for a put that raced a delete. Its node completes the entry by a change of its own, just after it hears of the delete.
func (t *tables) awaitOutcome(node int, key, want string) {
	t.must(until(t.ctx, convergeWithin, func() error {
		entries := t.list(node, "/v1/quarantine?prefix="+key).Entries
		if len(entries) != 1 || "null deleted:"+canonical(entries[0].Value) != want {
			return fmt.Errorf("want %s at %s, which has %+v", want, key, entries)
		}
		return nil
	}))
}

func (t *tables) awaitOffline(node int) {
	t.must(until(t.ctx, noticeCutWithin, func() error {
		if r := t.send(t.ctx, get(node, "/v1/status")); r.State != "offline" {
			return errors.New("want the state offline from " + r.String())
		}
		return nil
	}))
}

func (t *tables) play(node int, key string, writes []string) {
	for _, w := range writes {
		op, body, _ := strings.Cut(w, " ")
		op, conditional := strings.CutSuffix(op, "!")
		var header []string
		if conditional {
			header = []string{"If-None-Match", "*"}
			if r := t.ask(node, http.MethodGet, "/v1/docs/"+key, ""); r.ok() {
				header = []string{"If-Match", r.Version}
			}
		}
		if op != "" {
			method, path := route(op, key)
			t.ok(node, method, path, body, header...)
		}
	}
}

// outcome describes a key in the form of merge.outcomes. A depot lists a superseded value before it has
// the others forget it, so for a moment the value is in both places. That must end.
func (t *tables) outcome(node int, key string) (outcome string) {
	t.must(until(t.ctx, convergeWithin, func() error {
		var moving bool
		if outcome, moving = t.outcomeNow(node, key); moving {
			return fmt.Errorf("want node %d to forget a value of %s that its writer has listed, in %s", node, key, outcome)
		}
		return nil
	}))
	return outcome
}

func (t *tables) outcomeNow(node int, key string) (outcome string, moving bool) {
	r := t.ask(node, http.MethodGet, "/v1/docs/"+key, "")
	var parts []string
	inRead := map[[2]string]bool{} // by the depot that wrote it, and the value
	for path, conflicts := range r.Conflicts {
		for _, c := range conflicts {
			for _, leaf := range pointers(path, c.Value) {
				parts = append(parts, leaf)
				inRead[[2]string{c.Node, leaf}] = true
			}
		}
	}
	named := 0
	for _, e := range t.list(node, "/v1/quarantine?limit=1000&prefix="+key).Entries {
		if e.Key == key {
			named++
			parts = append(parts, e.Reason+":"+canonical(e.Value))
			// An epoch that lacks a delete adds up the increments, and forgets who made them.
			hasNode := e.Node != "" || e.Reason == "deleted" && len(e.Value) == 1 && e.Value["n"] != nil
			t.expect(slices.Contains(r.Quarantined, e.ID) && hasNode && e.Time != "", "want %+v whole, and named by %v", e, r.Call)
		}
	}
	for lister := range t.urls {
		for _, e := range t.superseded(lister, key) {
			for _, leaf := range pointers("", e.Value) {
				// A depot's read shows the values in its own list too. That is one value, seen twice.
				if read := inRead[[2]string{e.Node, leaf}]; lister != node || !read {
					parts, moving = append(parts, leaf), moving || read
				}
			}
			if lister == node && slices.Contains(r.Quarantined, e.ID) {
				named++
			}
		}
	}
	t.expect(named == len(r.Quarantined), "want %d entries named by %v", named, r.Call)
	slices.Sort(parts)
	return strings.Join(append([]string{canonical(r.Value)}, parts...), " "), moving
}

// superseded returns the values of a key that one node lists as such.
func (t *tables) superseded(node int, key string) []Entry {
	entries := t.list(node, "/v1/quarantine?limit=1000&reason=superseded&prefix="+key).Entries
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Key != key })
}

// pointers spells each leaf of a value as "PATH=VALUE".
func pointers(path string, value any) (leaves []string) {
	members, isObject := value.(object)
	if !isObject || len(members) == 0 {
		return []string{path + "=" + canonical(value)}
	}
	for name, member := range members {
		leaves = append(leaves, pointers(path+"/"+name, member)...)
	}
	return leaves
}

// settle resolves some of what the merges left behind.
func (t *tables) settle(home, away int) {
	keyOf := func(name string) string {
		return fmt.Sprintf("merge/%02d-away-first", slices.IndexFunc(merges, func(m merge) bool { return m.name == name }))
	}
	entryOf := func(key string) string {
		return "/v1/quarantine/" + strings.Join(t.ask(home, http.MethodGet, "/v1/docs/"+key, "").Quarantined, "")
	}
	ends := func(key, want string) {
		t.converge()
		got := t.outcome(away, key)
		t.expect(got == want, "%s is %s, want %s", key, got, want)
	}
	t.row("a write at the depot that was shown a superseded value settles it", func() {
		key := keyOf("the same field")
		t.play(away, key, []string{`patch {"a":3}`})
		ends(key, `{"a":3}`)
	})
	t.row("a discard is swarm-wide", func() {
		key := keyOf("an edit, then a delete")
		t.ok(home, http.MethodDelete, entryOf(key), "")
		ends(key, `null`)
	})
	t.row("an entry retried at two depots that cannot see each other takes effect once", func() {
		key, node := keyOf("a delete, then an edit"), t.swarm.Nodes()[away]
		entry := entryOf(key)
		t.swarm.Cut(node)
		t.ok(home, http.MethodPost, entry+"/retry", "")
		t.ok(away, http.MethodPost, entry+"/retry", "")
		t.compacted()
		t.swarm.Heal(node)
		ends(key, `{"n":3}`)
	})
}
