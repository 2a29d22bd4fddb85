package main

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// yardKeys documents are in the first epoch, so that a backlog names them by their places, and its receivers keep it as it came.
const yardKeys = 8000

func yardKey(n int) string { return fmt.Sprintf("yard/%05d", n) }

// A yard is what those documents must come to. Each node has a field of its own in them, and all share the counter n.
type yard struct {
	mu     sync.Mutex
	fields [yardKeys]doc
	counts [yardKeys]int
	last   map[int]string // each node's last change to them
}

func (r *round) openYard() {
	if r.yard == nil {
		r.yard = &yard{last: map[int]string{}}
		for n := range yardKeys {
			r.yard.fields[n] = doc{}
		}
	}
}

// someValue returns a value of one of many shapes, or nil, which removes a field.
func someValue(r *rand.Rand) any {
	return []any{nil, r.Intn(2000) - 1000, r.Intn(2) == 0, fmt.Sprintf("bay-%03d/%d", r.Intn(1200), r.Intn(12)), fmt.Sprintf("%020d", r.Uint64()), "", "Å\"\n0",
		json.Number(fmt.Sprintf("%d.%02d0", r.Intn(99), r.Intn(99))), []int{r.Intn(9)}, strings.Repeat("7", r.Intn(110))}[r.Intn(10)]
}

// writeYard makes one batch, and notes what it must do.
func (r *round) writeYard(node int, edits []edit) {
	e := r.at(node).call("POST", "/v1/batch", encode(doc{"edits": edits}))
	r.demand(e, "^200", P(16), "a sound write was refused")
	y := r.yard
	y.mu.Lock()
	defer y.mu.Unlock()
	y.last[node] = e.A().Change
	for _, e := range edits {
		n := 0
		_, _ = fmt.Sscanf(e.Key, "yard/%d", &n)
		for field, value := range e.Doc {
			switch {
			case e.Op == "increment":
				y.counts[n] += value.(int)
			case field == "n":
				y.counts[n] = value.(int)
			case value == nil:
				delete(y.fields[n], field)
			default:
				y.fields[n][field] = value
			}
		}
	}
}

// workYard has every node write a backlog, in which a few keys are far busier than the rest.
func (r *round) workYard() {
	seed := r.Int63()
	each(r.size(), func(node int) {
		own := rand.New(rand.NewSource(seed + int64(node)))
		for range 60 {
			edits := make([]edit, 100)
			for i := range edits {
				key := yardKey(own.Intn([]int{10, 500, yardKeys, yardKeys, yardKeys}[own.Intn(5)]))
				if edits[i] = (edit{Op: "patch", Key: key, Doc: doc{name(node): someValue(own)}}); own.Intn(2) == 0 {
					edits[i].Op, edits[i].Doc = "increment", doc{"n": own.Intn(200) - 50}
				}
			}
			r.writeYard(node, edits)
		}
	})
}

// inspectYard demands that some nodes come to show the yard exactly. The record has only the first difference, since the scans are long.
func (r *round) inspectYard(rule string, nodes ...int) {
	var changes []string
	for _, change := range r.yard.last {
		changes = append(changes, change)
	}
	want := make([]string, yardKeys)
	for n, d := range r.yard.fields {
		d["n"] = r.yard.counts[n]
		want[n] = yardKey(n) + encode(d)
	}
	each(len(nodes), func(k int) {
		r.demand(r.readAfter(nodes[k], yardKey(0), changes...), "^200", P(31), "a backlog did not arrive")
		r.demand(r.poll("^200", func() *Event { return r.compareYard(nodes[k], want) }), "^200 $", P(1, 5, 32), rule)
	})
}

func (r *round) compareYard(node int, want []string) *Event {
	run, _ := r.life(node)
	for after := ""; ; {
		e := &Event{Node: node, Method: "GET", Path: "/v1/docs?prefix=yard/&limit=1000&after=" + url.QueryEscape(after)}
		if e.exchange(r.swarm.nodes[node].http, r.api(node, run), nil); !e.ok() {
			return e
		}
		page := e.A()
		e.Answer = nil
		for _, row := range page.Docs {
			if got := row.Key + encode(row.Doc); len(want) == 0 || got != want[0] || len(row.Quarantined) > 0 {
				e.Err = fmt.Sprint(got, row.Quarantined, " in place of ", want[:min(1, len(want))])
				return e
			}
			want = want[1:]
		}
		if page.Next == nil {
			e.Err = cut(strings.Join(want, " is missing, "), 200)
			return e
		}
		after = *page.Next
	}
}

// largeReturn has a minority return with large backlogs, after epochs that summed the counters. One node, on either side, has set some of those.
// Then, before any epoch need have folded the backlogs, a node that holds them is killed, damaged or restored from a copy.
func largeReturn(r *round) {
	r.openYard()
	away, others := r.few()
	all := slices.Concat(away, others)
	if r.Intn(2) == 0 {
		r.cutOff(away)
	} else {
		r.setLinks(fmt.Sprint("each alone ", away), func(a, b int) bool { return slices.Contains(others, a) && slices.Contains(others, b) })
	}
	var sets []edit
	for range 200 {
		sets = append(sets, edit{Op: "patch", Key: yardKey(r.Intn(1000)), Doc: doc{"n": 1e6 + r.Intn(1e6)}})
	}
	r.writeYard(r.any(), sets)
	for range 1 + r.Intn(2) {
		r.workYard()
		r.compact(others[0])
	}
	r.heal()
	if victim := r.any(); r.Intn(2) == 0 {
		sleep(3 * r.Float64())
		r.kill(victim)
		r.start(victim)
	}
	r.inspectYard("a document is wrong after a return", all...)
	switch victim := r.any(); r.Intn(4) {
	case 0:
		r.kill(victim)
	case 1:
		r.takeCopy(victim)
		r.kill(victim)
		r.replaceDisk(victim, "restore")
	default:
		r.kill(victim)
		r.damageFile(victim, []string{"^overlay/", "^snapshots/"}[r.Intn(2)], r.Rand)
	}
	r.mend()
	r.inspectYard("a document is wrong after a fault that followed a return", all...)
	if r.allCurrent(all...); r.Intn(2) == 0 {
		r.compact(r.any())
		r.inspectYard("a document is wrong after the epoch that followed a return", all...)
	}
}

// glimpse lets a depot pass on a part of a backlog that builds on another's, and then cuts it off again. The rest must converge
// and compact without the two. The first may then lose its disk.
func glimpse(r *round) {
	away, others := r.some((r.size() - 1) / 2)
	r.cutOff(away)
	each(len(away), func(k int) {
		for range 20 {
			r.client("bulk", away[k]).bulkBatch(400)
			r.edit(away[k], "put", r.drillKey("cargo"), doc{"v": noise(40_000)}) // so that the backlog takes some seconds to cross
		}
	})
	writer, _ := splitChange(r.edit(away[0], "put", r.drillKey("last"), doc{"v": 1}))
	r.compactTimes(1, others)
	had := r.client("rig", others[0]).clock().applied()[writer]
	r.net.setThin(away[0], true)
	r.cutOff(away[1:])
	for end := r.now() + 20; r.now() < end && r.client("rig", others[0]).clock().applied()[writer] == had; {
		sleep(0.05)
	}
	r.client("metrics", away[0]).call("GET", "/metrics", "")
	r.setLinks(fmt.Sprint("each alone ", away), func(a, b int) bool { return slices.Contains(others, a) && slices.Contains(others, b) })
	r.net.setThin(away[0], false)
	r.lull(others)
	if r.Intn(2) == 0 {
		r.replace(away[0], "wipe")
	}
}

// lull stops the clients of some nodes, which must then come to hold the same, compact, and hold the same again.
func (r *round) lull(nodes []int) {
	for _, i := range nodes {
		r.swarm.nodes[i].clients.Lock()
		defer r.swarm.nodes[i].clients.Unlock()
	}
	compare := func() *Event {
		views := make([]string, len(nodes))
		each(len(nodes), func(k int) { views[k] = r.client("lull", nodes[k]).fingerprint() })
		views = slices.Compact(views)
		return &Event{Node: nodes[0], Path: "different views", Status: len(views), Err: strings.Join(views, " ")}
	}
	r.await(compare, "^1 .", P(31), "a majority did not converge while the others were away")
	r.await(func() *Event { return r.client("lull", nodes[0]).call("POST", "/v1/epochs", "") }, "^200", P(14), "a majority could not compact")
	r.await(compare, "^1 .", P(31), "a majority did not converge while the others were away")
}
