package main

import (
	"fmt"
)

// These drills stage again the worst of the bugs that have been fixed. Each names its entry in journal/bugs.

// A relapse is a race on one key between a depot that is cut off, and another that goes through an epoch meanwhile.
type relapse struct {
	bug                string
	first              edit   // both have it
	stayed, away, late []edit // the last are made at the depot that is away, once every ttl has run out
	kept               string // a pattern for the key's document and then its entries, once they have met
}

// asRead stands for the version that a read gives just before the edit.
const asRead = "as read"

var relapses = []relapse{
	{bug: "delete-vanishes-under-a-conditional-put", first: edit{Op: "put", Doc: doc{"v": "old"}},
		stayed: []edit{{Op: "delete"}}, away: []edit{{Op: "put", Doc: doc{"v": "old", "w": 1}, IfMatch: asRead}},
		kept: `^404 .*"w":1|"deletes":true`},
	{bug: "removal-vanishes-under-a-conditional-put", first: edit{Op: "put", Doc: doc{"v": "old", "w": 0}},
		stayed: []edit{{Op: "patch", Doc: doc{"v": nil}}}, away: []edit{{Op: "put", Doc: doc{"v": "old", "w": 1}, IfMatch: asRead}},
		kept: `^200 \{"w":1\}`},
	{bug: "returning-depot-erases-a-renewed-document", first: edit{Op: "put", Doc: doc{"v": "old"}, TTL: "8s"},
		stayed: []edit{{Op: "patch", Doc: doc{"renewed": true}, TTL: "never"}}, late: []edit{{Op: "patch", Doc: doc{"w": 1}}},
		kept: `"v":"old"`},
	{bug: "confirmed-hold-is-erased-by-a-rival-deadline",
		stayed: []edit{{Op: "put", Doc: doc{"v": "held"}, IfAbsent: true, TTL: "8s"}, {Op: "patch", Doc: doc{"confirmed": true}, IfMatch: asRead, TTL: "never"}},
		away:   []edit{{Op: "put", Doc: doc{"w": 1}, TTL: "5s"}},
		kept:   `"v":"held"`},
	{bug: "lost-claims-deadline-erases-a-permanent-document", first: edit{Op: "put", Doc: doc{"v": "old"}},
		stayed: []edit{{Op: "patch", Doc: doc{"w": 1}, IfMatch: asRead}},
		away:   []edit{{Op: "patch", Doc: doc{"w": 2}, IfMatch: asRead, TTL: "5s"}}, late: []edit{{Op: "patch", Doc: doc{"x": 1}}},
		kept: `"v":"old"`},
}

// stageRelapses plays all those races in one outage.
func stageRelapses(r *round) {
	all := r.Perm(r.size())
	away, stayed := all[0], all[1]
	r.seat(all, P(72))
	prefix, last := r.drillKey("relapse")+"/", make([]string, r.size())
	play := func(node int, part func(relapse) []edit) {
		for _, c := range relapses {
			for _, e := range part(c) {
				if e.Key = prefix + c.bug; e.IfMatch == asRead {
					e.IfMatch = r.at(node).get(e.Key).A().Version
				}
				if e.Op != "" {
					made := r.at(node).write("", e)
					r.demand(made, "^200", P(16), "a sound write was refused")
					last[node] = made.A().Change
				}
			}
		}
	}
	play(stayed, func(c relapse) []edit { return []edit{c.first} })
	r.readAfter(away, prefix, last[stayed])
	r.cutOff(all[:1])
	play(stayed, func(c relapse) []edit { return c.stayed })
	play(away, func(c relapse) []edit { return c.away })
	r.demand(r.askForEpoch(stayed), "^200", P(14), "a majority could not compact")
	sleep(8.5)
	play(away, func(c relapse) []edit { return c.late })
	r.heal()
	for range 2 {
		for _, i := range all {
			for _, c := range relapses {
				shown := r.readAfter(i, prefix+c.bug, last[stayed], last[away])
				both := &Event{Node: i, Path: shown.Path, Status: shown.Status, Err: fmt.Sprint(encode(shown.A().Doc), outcome(r.at(i).entries(prefix+c.bug)))}
				r.demand(both, c.kept, P(1), "a fixed bug is back: "+c.bug)
			}
		}
		r.seat(all, P(72))
	}
}

// joinThroughLaggard lets an empty disk reach only a depot that lacks its latest writes. See new-disk-joins-through-a-laggard-and-denies-own-write.
func joinThroughLaggard(r *round) {
	all := r.Perm(r.size())
	laggard, owner, key := all[0], all[1], r.drillKey("own")
	r.seat(all, P(72))
	r.cutOff(all[:1])
	r.kill(laggard) // or its connections would bring it what they hold
	change := r.edit(owner, "put", key, doc{"v": 1})
	for _, i := range all[2:] {
		r.readAfter(i, key, change)
	}
	r.kill(owner)
	r.replaceDisk(owner, "wipe")
	r.cutOff(all[:2])
	r.start(laggard)
	r.start(owner)
	for range 30 {
		r.demand(r.at(owner).get(key), "^(0|503) ", P(29), "an empty disk answered before it had its depot's writes")
	}
	r.setLinks(fmt.Sprint("tie ", owner, " to ", laggard), func(a, b int) bool { return a != owner && b != owner || a == laggard || b == laggard })
	r.demand(r.poll("^[24]", func() *Event { return r.at(owner).get(key) }), "^200", P(29, 71), "an empty disk that joined through a laggard lacks its depot's write")
	r.recover(owner)
}

// replaceDisksInTurn follows the runbook for every depot, one straight after another. See rolling-disk-change-loses-beaten-values and replaced-disks-stop-compaction-for-good.
func replaceDisksInTurn(r *round) {
	all := r.Perm(r.size())
	outage(r)
	r.heal()
	for _, i := range all {
		r.seat(all, P(72))
		r.drainAndWipe(i)
	}
	r.seat(all, P(72))
}
