package main

import (
	"fmt"
	"slices"
	"syscall"
)

const granted = `^200 .*"final":true`

func (r *round) inZone(node int, method, key, body string, head ...string) *Event {
	return r.at(node).askZone(node, 0, method, "/v1/docs/"+key, body, head...)
}

func (r *round) take(node int, key, holder string) *Event {
	return r.inZone(node, "PUT", key, encode(doc{"v": holder}), "If-None-Match", "*")
}

func (r *round) reader(node int, key string) func() *Event {
	return func() *Event { return r.inZone(node, "GET", key, "") }
}

// someZone picks a zone, and returns it with its home and the other nodes.
func (r *round) someZone() (zone, home int, others []int) {
	zone = r.Intn(zones)
	return zone, r.homeOf[zone], slices.DeleteFunc(r.Perm(r.size()), func(i int) bool { return i == r.homeOf[zone] })
}

// open begins a term of a zone at a node.
func (r *round) open(zone, node int, query string) {
	r.await(func() *Event { return r.at(node).call("POST", "/v1/homes/"+name(zone)+query, "") }, `^200 .*"state":"open"`, P(90), "a zone could not be opened")
	r.homeOf[zone] = node
}

// openZones opens each zone at its depot. The first epoch has a document in each.
func (r *round) openZones() {
	for zone := range zones {
		old := zonePrefix(zone) + "old"
		r.demand(r.inZone(r.any(), "GET", old, ""), `^200 .*"v":"old"`, P(90), "a document with a zone's key cannot be read before the zone is opened")
		r.demand(r.take(zone, zoneKey(zone, 0), "early"), `^503 .*"home_closed"`, P(87), "a zone took a write before it was opened")
		r.open(zone, zone, "")
		r.demand(r.take(zone, old, "new"), `^412`, P(90), "a document did not join its zone")
		for _, other := range []string{zoneKey((zone+1)%zones, 0), r.drillKey("unzoned")} {
			edits := []edit{{Op: "put", Key: zoneKey(zone, 0), Doc: doc{"v": "both"}}, {Op: "put", Key: other, Doc: doc{"v": "both"}}}
			r.demand(r.at(0).askZone(r.any(), 0, "POST", "/v1/batch", encode(doc{"edits": edits})), `^400 .*"two_homes"`, P(87), "a batch reached beyond its zone")
		}
	}
}

// cutOffHome has a home grant while it is alone, perhaps through epochs and a restart. A hold runs out meanwhile, which only the home may tell.
func cutOffHome(r *round) {
	zone, home, others := r.someZone()
	hold, key := zonePrefix(zone)+r.drillKey("hold"), zonePrefix(zone)+r.drillKey("alone")
	r.allCurrent(home, others[0])
	r.demand(r.take(home, hold+"?ttl=4s", "brief"), granted, P(88), "a home did not grant a free key")
	shown := r.poll("^200", r.reader(others[0], hold))
	r.cutOff([]int{home})
	inTime := shown.ok() && !hasPassed(shown.A().Expires)
	r.compactTimes(r.Intn(3), others)
	r.demand(r.take(home, key, "first"), granted, P(88), "a home that is cut off did not grant")
	if r.Intn(2) == 0 {
		r.kill(home)
		r.start(home)
	}
	r.demand(r.poll("^[24]", func() *Event { return r.take(home, key, "second") }), "^412", P(85, 88), "a home that is cut off did not refuse a key that it had granted")
	r.await(r.reader(home, hold), "^404", P(89), "a hold outlasted its ttl at its home")
	if inTime {
		r.demand(r.reader(others[0], hold)(), "^200", P(89), "a hold ran out by a clock that is not its home's")
	}
	lister := home
	if r.isLeaf(home) { // full nodes keep a leaf's lapsed values
		lister = 0
		r.heal()
	}
	r.await(func() *Event {
		return r.at(lister).call("GET", "/v1/quarantine?reason=lapsed&prefix="+hold+"&node="+r.depot(home), "")
	}, `"v":"brief"`, P(89, 79), "what a home expired is not listed as lapsed")
}

// moveZone hands a zone over. Often one of the two depots is killed, paused or cut off just then.
func moveZone(r *round) {
	zone, home, others := r.someZone()
	to := others[0]
	if r.Full < r.size() && !r.isLeaf(home) {
		to = r.anyLeaf()
	}
	r.allCurrent(home, to)
	move := func() *Event { return r.at(home).call("POST", "/v1/homes/"+name(zone)+"/move?to="+r.depot(to), "") }
	each(2, func(k int) {
		if k == 0 {
			move()
			return
		}
		sleep(r.Float64() * (0.02 + 4*r.net.delay.Seconds()))
		switch victim := []int{home, to}[r.Intn(2)]; r.Intn(4) {
		case 0:
			r.kill(victim)
		case 1:
			r.pause(victim, true)
		case 2:
			r.cutOff([]int{victim})
		}
		r.wait(0.5, 4)
		r.mend()
	})
	r.await(func() *Event {
		move()
		return r.at(to).call("GET", "/v1/homes", "")
	}, fmt.Sprintf(`"name":%q,"home":%q,"state":"open"`, name(zone), r.depot(to)), P(90), "a zone did not move")
	r.fault("move", to, name(zone))
	r.homeOf[zone] = to
}

// zonesAt returns the zones whose home is a node.
func (r *round) zonesAt(node int) (found []int) {
	for zone, home := range r.homeOf {
		if home == node {
			found = append(found, zone)
		}
	}
	return found
}

// replaceHomesDisk gives a home an empty disk, an old copy or a backup, perhaps after it has granted alone, and follows docs/homes.md.
func replaceHomesDisk(r *round) {
	_, home, others := r.someZone()
	how := "restore"
	if r.Intn(3) == 0 && !r.scenario.images {
		how = "wipe"
	}
	if r.allCurrent(r.Perm(r.size())...); how == "restore" {
		r.takeCopy(home)
		r.allCurrent(home)
		since := r.drillKey("since") // a whole disk that lacks nothing which another has is merely restarted, and rightly stays open
		r.readAfter(others[0], since, r.edit(home, "put", since, doc{"v": 1}))
		r.wait(1, 3)
		r.compactTimes(r.Intn(2), r.Perm(r.size()))
	}
	if r.Intn(2) == 0 {
		r.cutOff([]int{home})
		r.wait(0, 3)
	}
	r.kill(home)
	r.replaceDisk(home, how)
	for _, zone := range r.zonesAt(home) {
		r.fault("home lost", home, name(zone))
	}
	r.start(home)
	r.wait(0.5, 4)
	r.heal()
	r.allCurrent(home)
	for _, zone := range r.zonesAt(home) {
		r.demand(r.take(home, zonePrefix(zone)+r.drillKey("closed"), "early"), `^503 .*"home_closed"`, P(85, 87), "a replaced disk granted before its zone was opened")
		r.open(zone, home, "")
		r.fault("home settled", home, name(zone))
	}
	r.recover(home)
}

// takeOver removes a home that is cut off and still granting, and gives its zones to another. The old home then returns under a new name, with its late grants.
func takeOver(r *round) {
	zone, home, others := r.someZone()
	heir, lost := others[0], r.zonesAt(home)
	both, late := zonePrefix(zone)+r.drillKey("both"), zonePrefix(zone)+r.drillKey("late")
	r.seat(r.Perm(r.size()), P(72))
	r.cutOff([]int{home})
	for _, z := range lost {
		r.fault("home deposed", home, name(z))
	}
	r.demand(r.at(heir).call("POST", "/v1/homes/"+name(zone)+"?take_over=true", ""), "^409", P(91), "a zone was taken from a member")
	r.fault("removed", home, "")
	r.demand(r.at(heir).call("DELETE", "/v1/members/"+r.depot(home), ""), "^20", P(72), "a depot could not be removed")
	r.seat(others, P(72))
	for _, z := range lost {
		r.open(z, heir, "?take_over=true")
	}
	r.demand(r.take(heir, both, "heir"), granted, P(91), "a successor did not grant")
	r.demand(r.take(home, both, "deposed"), granted, P(88), "a home that is cut off did not grant")
	r.demand(r.take(home, late, "deposed"), granted, P(88), "a home that is cut off did not grant")
	r.compactTimes(r.Intn(2), others)
	r.heal()
	r.await(r.statusOf(home), "enroll a new name", P(72), "a removed depot was not told")
	r.stop(home, syscall.SIGTERM)
	for _, z := range lost {
		r.fault("home settled", home, name(z))
	}
	r.enrollAgain(home)
	r.fault("readmitted", home, "")
	r.start(home)
	for _, key := range []string{both, late} {
		r.await(func() *Event {
			r.demand(r.reader(heir, both)(), `^200 .*"doc":\{"v":"heir"\}`, P(91), "a late grant shows over the successor's")
			r.demand(r.reader(others[1], late)(), `^404`, P(91), "a late grant shows")
			return r.at(heir).entries(key)
		}, `"v":"deposed"`, P(91, 1), "a late grant is not quarantined")
	}
	r.await(r.statusOf(heir), "foreign_write", P(91), "a late grant raised no alarm")
	r.awaitShared(home)
	r.seat(r.Perm(r.size()), P(72))
}
