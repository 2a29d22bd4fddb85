package main

import (
	"fmt"
	"math/rand"
	"slices"
	"syscall"
)

// These drills are about values that lose a race for their field.

// A contest is some documents whose one field every node has written, unseen by the other side. It has each node's changes.
type contest struct {
	prefix  string
	rivals  []int
	changes []string
}

const contestKeys = 300

// newContest makes the documents, and has an epoch hold them.
func (r *round) newContest() *contest {
	c := &contest{prefix: r.drillKey("contest") + "/"}
	var edits []edit
	for n := range contestKeys {
		edits = append(edits, edit{Op: "put", Key: fmt.Sprint(c.prefix, n), Doc: doc{"v": "first"}})
	}
	r.demand(r.at(0).write("", edits...), "^200", P(16), "a sound write was refused")
	r.seat(r.Perm(r.size()), P(72))
	return c
}

// race has some nodes, which cannot reach one another, write every document, in an order that gives each some wins.
func (r *round) race(c *contest, rivals ...int) {
	c.rivals, c.changes = rivals, make([]string, len(rivals))
	for first := 0; first < contestKeys; first += 50 {
		for _, k := range r.Perm(len(rivals)) {
			var edits []edit
			for n := first; n < first+50; n++ {
				edits = append(edits, edit{Op: "patch", Key: fmt.Sprint(c.prefix, n), Doc: doc{"v": name(rivals[k])}})
			}
			e := r.at(rivals[k]).write("", edits...)
			r.demand(e, "^200", P(16), "a sound write was refused")
			c.changes[k] = e.A().Change
		}
	}
}

// missing names the documents in which a rival's value is neither among some rows nor among their conflicts. It has the status of the first answer that failed.
func (c *contest) missing(rival int, answers ...*Event) *Event {
	found := map[string]bool{}
	for _, e := range answers {
		if !e.ok() {
			return e
		}
		for _, row := range slices.Concat(e.A().Docs, e.A().Entries) {
			found[row.Key] = found[row.Key] || row.Doc["v"] == name(rival) || slices.Contains(row.Conflicts["/v"], struct{ Value any }{name(rival)})
		}
	}
	e := &Event{Node: answers[0].Node, Method: "the values of", Path: name(rival), Status: 200}
	for n := range contestKeys {
		if key := fmt.Sprint(c.prefix, n); !found[key] {
			e.Err += key + " "
		}
	}
	return e
}

// watchOwn demands that each rival which answers shows or lists every one of its values.
func (r *round) watchOwn(c *contest) {
	for _, i := range c.rivals {
		if page := r.ask(i, "GET", "/v1/docs?limit=1000&prefix="+c.prefix, ""); page.ok() {
			r.demand(c.missing(i, page), "^200 $", P(25, 102), "a depot neither shows its own value nor lists it as a conflict")
		}
	}
}

// findBeaten demands that a node comes to find every rival's values.
func (r *round) findBeaten(c *contest, at int, promises []int, rule string) {
	for _, i := range c.rivals {
		r.await(func() *Event {
			return c.missing(i, r.ask(at, "GET", "/v1/docs?limit=1000&prefix="+c.prefix, ""),
				r.ask(at, "GET", "/v1/quarantine?limit=1000&reason=superseded&prefix="+c.prefix+"&node="+r.depot(i), ""))
		}, "^200 $", promises, rule)
	}
}

// holdAndRelease has a winner claim some pairs of keys. A loser, which cannot reach it, then claims each pair in a batch, and releases it.
func (r *round) holdAndRelease(winner, loser int) (prefix string) {
	prefix = r.drillKey("berth") + "/"
	for n := range contestKeys / 2 {
		pair := func(holder int) (edits []edit) {
			for _, berth := range []int{n, contestKeys - 1 - n} {
				edits = append(edits, edit{Op: "put", Key: fmt.Sprint(prefix, berth), Doc: doc{"v": name(holder)}, IfAbsent: true})
			}
			return edits
		}
		release := pair(loser)
		for k, e := range release {
			release[k] = edit{Op: "delete", Key: e.Key, IfMatch: "*"}
		}
		for k, edits := range [][]edit{pair(winner)[:1+n%2], pair(loser), release} {
			r.demand(r.at([]int{winner, loser, loser}[k]).write("", edits...), "^200", P(16), "a sound write was refused")
			sleep(0.002) // timestamps are whole milliseconds
		}
	}
	return prefix
}

// findReleased demands that a loser's own reads name each of its lost claims, and that another node finds them in some list.
func (r *round) findReleased(prefix string, loser, at int) {
	r.await(func() *Event {
		list := "/v1/quarantine?limit=1000&prefix=" + prefix + "&node=" + r.depot(loser)
		return (&contest{prefix: prefix}).missing(loser, r.ask(at, "GET", list, ""), r.ask(at, "GET", list+"&reason=released", ""), r.ask(at, "GET", list+"&reason=spent", ""))
	}, "^200 $", P(102, 1), "a lost claim that was released is in no list")
	for n := range contestKeys {
		r.demand(r.ask(loser, "GET", fmt.Sprint("/v1/docs/", prefix, n), ""), `"quarantined":\["`, P(102, 26), "a depot's read does not name its lost claim")
	}
}

// outliveHolders lets values be withdrawn from every document, and then takes their depot's disk and four more at once, twice.
func outliveHolders(r *round) {
	c, all := r.newContest(), r.Perm(r.size())
	owner, reader := all[0], all[1]
	r.cutOff(all[:1])
	r.race(c, owner, reader)
	r.heal()
	r.readAfter(reader, c.prefix, c.changes...)
	r.seat(all, P(72))
	for end := r.now() + 60; r.now() < end && slices.ContainsFunc(r.at(all[2]).scan(c.prefix).A().Docs, func(row *Answer) bool { return len(row.Conflicts) > 0 }); {
		sleep(0.25)
	}
	for _, lost := range [][]int{all[2:6], all[6:10]} {
		lost = append([]int{owner}, lost...)
		each(len(lost), func(k int) { r.kill(lost[k]) })
		for _, i := range lost {
			r.fault("together", i, "")
			r.replaceDisk(i, "wipe")
		}
		r.mend()
		r.allCurrent(lost...)
		r.findBeaten(c, reader, P(103, 42), "a value that every disk once had went with five of them")
		r.seat(all, P(72))
	}
}

// troubledReturn ends a split, often an even one, in which both sides wrote backlogs and the same fields.
// Depots are then killed, stopped, paused or cut off as they come to some step of the homecoming, and may stay away until it is over.
func troubledReturn(r *round) {
	r.openYard()
	c := r.newContest()
	away, others := r.some((r.size()+1)/2 - r.Intn(3))
	all := slices.Concat(away, others)
	r.cutOff(away)
	r.workYard()
	if len(away) < len(others) && r.Intn(2) == 0 {
		r.compact(others[0])
	}
	r.race(c, away[0], others[0])
	winner := slices.Min(others[1:]) // it is no leaf, and is spared: a claim that missed the epoch would not win
	held := r.holdAndRelease(winner, away[0])
	r.awaitAnyOffline(away[0], others[0])
	if r.Intn(2) == 0 {
		r.kill(away[r.Intn(2)]) // another must hand in its backlog
	}
	r.heal()
	step := []string{"offered", "handing_in", "folding", "folding", "fetching"}[r.Intn(5)]
	for end, victims := r.now()+20, 1+r.Intn(2); r.now() < end; sleep(0.02) {
		r.watchOwn(c)
		for _, i := range rand.Perm(r.size()) {
			if victims == 0 || i == winner || r.statusOf(i)().A().Homecoming != step {
				continue
			}
			switch victims--; r.Intn(3) {
			case 0:
				r.kill(i)
			case 1:
				r.stop(i, syscall.SIGTERM)
			default:
				r.cutOff([]int{i})
			}
		}
	}
	r.mend()
	for range 40 {
		r.watchOwn(c)
		sleep(0.1)
	}
	r.inspectYard("a document is wrong after a homecoming that lost depots", all...)
	at := r.any()
	r.demand(r.readAfter(at, c.prefix, c.changes...), "^404", P(101, 31), "a backlog did not arrive")
	if i := c.rivals[r.Intn(2)]; r.Intn(2) == 0 {
		r.kill(i)
		r.replaceDisk(i, "wipe")
		r.start(i)
	}
	r.findBeaten(c, at, P(102, 42), "a value that lost in a homecoming cannot be found")
	r.allCurrent(all...)
	r.findReleased(held, away[0], at)
}
