package main

import (
	"fmt"
	"regexp"
	"slices"
	"syscall"
)

// These drills are about who is a member and who votes. Most follow a runbook.

// needTheReplaced leaves one side with a majority only if a node on an empty or old disk counts, and asks that side for an epoch.
func needTheReplaced(r *round) {
	these, _ := r.some(r.size()/2 + 1)
	i, how := these[0], []string{"wipe", "restore", "restore"}[r.Intn(3)]
	if how == "restore" {
		r.takeCopy(i)
	}
	r.seat(r.Perm(r.size()), P(72))
	r.cutOff(these)
	sleep(2)
	r.kill(i)
	r.replaceDisk(i, how)
	r.start(i)
	r.await(r.statusOf(i), `"state":"joining"`, P(map[string]int{"wipe": 29, "restore": 30}[how]), "a node whose neighbours have what its disk lacks is not joining")
	sleep(2)
	r.demand(r.askForEpoch(these[r.Intn(len(these))]), "^503", P(15), "an epoch needed the vote of a node that had not caught up")
	r.heal()
	r.seat(r.Perm(r.size()), P(72))
}

// vouch follows docs/runbooks/no-quorum.md: of three voters one is down, and another has restarted.
func vouch(r *round) {
	all := r.Perm(r.size())
	down, restarted := all[0], all[1]
	r.seat(all, P(72))
	r.kill(down)
	r.kill(restarted)
	r.start(restarted)
	r.allCurrent(all[1:]...)
	r.demand(r.at(restarted).call("POST", "/v1/members/"+r.depot(restarted)+"/vouch", ""), "^20", P(14), "an operator could not vouch")
	r.demand(r.askForEpoch(restarted), "^200", P(14), "a majority that was vouched for could not compact")
	r.wait(1, 3)
}

// removeAndReadmit follows docs/runbooks/new-depot.md: a depot is removed while it is away, and its writes are brought in under a new name.
func removeAndReadmit(r *round) {
	these, others := r.some(1)
	i, unaware, secret := these[0], r.drillKey("unaware"), r.drillKey("secret")
	r.seat(r.Perm(r.size()), P(72))
	r.cutOff(these)
	r.fault("removed", i, "")
	r.demand(r.at(others[0]).call("DELETE", "/v1/members/"+r.depot(i), ""), "^20", P(72), "a depot could not be removed")
	r.seat(others, P(72))
	r.edit(others[0], "put", secret, doc{"v": 1})
	taken := r.edit(i, "increment", unaware, doc{"n": 1})
	r.heal()
	r.await(r.statusOf(i), "enroll a new name", P(72), "a removed depot was not told")
	r.demand(r.at(i).call("POST", "/v1/increment/"+unaware, `{"n":10}`), `^503 .*"code":"removed"`, P(72), "a removed depot took a write after it was told")
	sleep(2)
	r.demand(r.at(i).get(secret), `^404 .*"stale":true`, P(76, 19), "a removed depot got a write, or called itself fresh")

	r.stop(i, syscall.SIGTERM)
	r.enrollAgain(i)
	r.fault("readmitted", i, "")
	r.start(i)
	r.awaitShared(i)
	r.demand(r.readAfter(others[0], unaware, taken), `^200 .*"doc":\{"n":1\}`, P(72), "a write that a removed depot took was not brought in once")
	r.seat(r.Perm(r.size()), P(72))
}

// refound follows docs/runbooks/lost-majority.md. The two survivors are on different epochs, and each has writes that raced the other's.
// The dead turn up afterwards and follow, one of them with an empty disk.
func refound(r *round) {
	survivors, dead := r.some(2)
	founder, laggard := survivors[0], survivors[1]
	count, deleted, contested := r.drillKey("count"), r.drillKey("deleted"), r.drillKey("contested")
	for _, key := range []string{count, deleted, contested} {
		r.edit(founder, "put", key, doc{"n": 0})
	}
	r.seat(slices.Concat(survivors, dead), P(72))
	r.cutOff([]int{laggard})
	r.edit(founder, "increment", count, doc{"n": 1})
	r.demand(r.askForEpoch(founder), "^200", P(14), "a majority could not compact")
	r.setLinks("survivors alone", func(a, b int) bool { return slices.Contains(dead, a) && slices.Contains(dead, b) })
	changes := []string{
		r.edit(laggard, "patch", contested, doc{"v": "earlier"}), r.edit(laggard, "patch", deleted, doc{"v": "raced"}), r.edit(laggard, "increment", count, doc{"n": 100}),
		r.edit(founder, "delete", deleted, nil), r.edit(founder, "increment", count, doc{"n": 10}), r.edit(founder, "patch", contested, doc{"v": "later"}),
	}
	sleep(2)
	for _, i := range dead {
		r.kill(i)
	}

	r.stop(founder, syscall.SIGTERM)
	r.fault("refound", founder, "")
	made := r.tideline("refound", "--json", "--data", r.data(founder), "--credential", r.credential(r.depot(founder)))
	if !r.demand(made, `^0 (?s:.*)"ticket"`, P(74), "a survivor could not refound") {
		return
	}
	r.ticket = regexp.MustCompile(`"ticket": ?"([^"]*)"`).FindStringSubmatch(made.Err)[1]
	r.stop(laggard, syscall.SIGTERM)
	r.heal()
	r.start(founder)
	r.start(laggard)
	each(2, func(k int) { r.awaitShared(survivors[k]) })
	r.seat(survivors, P(74))
	for _, i := range survivors {
		r.demand(r.readAfter(i, count, changes...), `^200 .*"doc":\{"n":111\}`, P(74, 4), "refounding did not keep each survivor's increments once")
		r.demand(r.at(i).entries(deleted), `"doc":\{"v":"raced"\}`, P(74, 40), "refounding lost an edit that raced a delete")
	}
	r.demand(r.at(laggard).get(contested), `^200 .*"v":"later".*"conflicts".*"earlier"`, P(74, 36), "refounding lost a conflict")

	r.replaceDisk(dead[0], "wipe")
	r.mend()
	r.seat(r.Perm(r.size()), P(74))
}

// upgradeOne follows docs/runbooks/upgrade.md for one more node, which may be cut off meanwhile. When none is left, it restarts one.
func upgradeOne(r *round) {
	i := r.any()
	for _, other := range r.Perm(r.size()) {
		if !r.swarm.nodes[other].upgraded {
			i = other
		}
	}
	away := r.Intn(3) == 0
	if away {
		r.cutOff([]int{i})
		r.compactTimes(1, []int{(i + 1) % r.size()})
	}
	r.upgrade(i)
	r.heal()
	r.awaitShared(i)
}

func (r *round) upgrade(i int) {
	r.stop(i, syscall.SIGTERM)
	if n := r.swarm.nodes[i]; !n.upgraded && r.previous != "" {
		n.upgraded = true
		r.fault("upgrade", i, "")
	}
	r.start(i)
}

// enrollAgain gives a stopped node a credential under a name that it has not had.
func (s *swarm) enrollAgain(i int) {
	depot := fmt.Sprintf("%sx%d", name(i), s.ops.Add(1))
	s.enroll(depot)
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	n.depot, n.formerly = depot, append(n.formerly, n.depot)
}

// restartWithAThirdAway follows docs/runbooks/upgrade.md while a third of the voters are cut off: those in touch restart, a tenth of the swarm at a time,
// until each has. No operator vouches, and the swarm must compact after every other batch.
func restartWithAThirdAway(r *round) {
	away, present := r.some(r.size() / 3)
	r.seat(r.Perm(r.size()), P(72))
	r.cutOff(away)
	n := 0
	for batch := range slices.Chunk(present, (r.size()+9)/10) {
		run, _ := r.life(batch[0])
		ask := []string{"members", "can-restart", "--timeout", "1m", "--url", "http://" + r.api(batch[0], run)}
		for _, i := range batch {
			ask = append(ask, r.depot(i))
		}
		if !r.demand(r.tideline(ask...), "^0 ", P(82), "a tenth of the swarm could not restart while a third was away") {
			break
		}
		each(len(batch), func(k int) {
			r.stop(batch[k], syscall.SIGTERM)
			r.start(batch[k])
			r.await(r.statusOf(batch[k]), `"state":"current".*"uncounted":false`, P(82), "a restarted voter was not counted again while a third was away")
		})
		if n++; n%2 == 1 {
			r.demand(r.askForEpoch(batch[0]), "^200", P(82), "restarts stopped compaction while a third was away")
		}
	}
	r.heal()
	r.seat(r.Perm(r.size()), P(82))
}

// upgradeWithOneAway upgrades all depots but one, which is cut off through that and some epochs. It returns on the old program, and is upgraded last.
func upgradeWithOneAway(r *round) {
	away, others := r.some(1)
	r.cutOff(away)
	for _, i := range others {
		r.upgrade(i)
		r.await(r.statusOf(i), `"state":"current"`, P(75), "an upgraded depot did not become current while another was away")
		r.compactTimes(1, others)
	}
	r.demand(r.askForEpoch(others[0]), "^200", P(75, 14), "upgraded depots could not compact while one was away")
	r.heal()
	r.await(r.statusOf(away[0]), `"state":"current"`, P(75, 31), "an old depot could not rejoin upgraded ones")
	r.compactTimes(1, away)
	r.upgrade(away[0])
	r.awaitShared(away[0]) // until now, nobody could take a copy of its superseded values
	r.seat(r.Perm(r.size()), P(75))
	r.compactTimes(2, others)
}
