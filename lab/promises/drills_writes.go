package main

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
)

// These drills stage races and sizes that the usual clients meet seldom or never.

// noise is text that does not compress.
func noise(bytes int) string {
	raw := make([]byte, bytes*3/4)
	_, _ = rand.Read(raw)
	return base64.StdEncoding.EncodeToString(raw)
}

// outgrow has three depots that are out of touch each add 600 kB to one document.
func outgrow(r *round) {
	all, key := r.Perm(r.size()), r.drillKey("large")
	r.allCurrent(all...)
	r.setLinks("all alone", func(a, b int) bool { return false })
	var changes []string
	for k, field := range []string{"a", "b", "c"} {
		changes = append(changes, r.edit(all[k], "patch", key, doc{field: strings.Repeat("x", 600_000)}))
	}
	r.heal()
	const whole = `^200 .*"doc":\{"a":"x+","b":"x+","c":"x+"\}`
	i := r.any()
	r.demand(r.readAfter(i, key, changes...), whole, P(68), "a document that a merge took past the limit cannot be read")
	if r.Intn(2) == 0 {
		r.compact(i)
		r.kill(i)
		r.start(i)
		r.demand(r.readAfter(i, key, changes...), whole, P(68), "a document that a merge took past the limit cannot be read")
	}
	r.await(r.statusOf(i), `"alarms":\[.*`+key, P(68), "a document past the limit raised no alarm")
	r.demand(r.at(i).write("", edit{Op: "patch", Key: key, Doc: doc{"d": 1}}), "^413", P(68), "a document past the limit took a write that made it grow")
	r.demand(r.at(i).write("", edit{Op: "patch", Key: key, Doc: doc{"a": nil}}), "^200", P(68), "a document past the limit refused a write that shrank it")
	shrunk := r.edit(i, "patch", key, doc{"b": nil, "c": 1})
	r.demand(r.readAfter(r.any(), key, append(changes, shrunk)...), `^200 .*"doc":\{"c":1\}`, P(68), "a document past the limit did not shrink")
}

// retryTwice has two depots that are out of touch retry one entry. One of them may then undo a part of what it restored.
func retryTwice(r *round) {
	all, key := r.Perm(r.size()), r.drillKey("twice")
	a, b := all[0], all[1]
	r.readAfter(a, key, r.edit(b, "put", key, doc{"n": 1}))
	r.cutOff([]int{a})
	changes := []string{r.edit(b, "delete", key, nil), r.edit(a, "patch", key, doc{"v": "raced"}), r.edit(a, "increment", key, doc{"m": 5})}
	r.heal()
	r.readAfter(a, key, changes...)
	listed := r.readAfter(b, key, changes...)
	if !r.demand(listed, `^404 .*"quarantined":\["[^"]+"\]`, P(39, 40), "an edit that raced a delete is not quarantined") {
		return
	}
	r.cutOff([]int{a})
	for _, k := range r.Perm(2) {
		retry := r.at(all[k]).call("POST", "/v1/quarantine/"+listed.A().Quarantined[0]+"/retry", "")
		r.demand(retry, "^200", P(54), "a retry was refused")
		changes = append(changes, retry.A().Change)
		sleep(0.01)
	}
	want, rule := `^200 .*"doc":\{"m":5,"v":"raced"\}`, "a retry did not write its values once, and take its entry away"
	switch i := all[r.Intn(2)]; r.Intn(4) {
	case 0:
		want, rule = "^404 ", "a retried value came back after a delete had seen it"
		changes = append(changes, r.edit(i, "delete", key, nil))
	case 1:
		want, rule = `^200 .*"doc":\{"m":5\}`, "a retried value came back after a removal had seen it"
		changes = append(changes, r.edit(i, "patch", key, doc{"v": nil}))
	case 2:
		want, rule = `^200 .*"doc":\{"m":100,"v":"raced"\}`, "a retried increment came back after a set had seen it"
		changes = append(changes, r.edit(i, "patch", key, doc{"m": 100}))
	}
	r.compactTimes(r.Intn(2), all[1:])
	r.heal()
	for _, i := range all[:3] {
		r.demand(r.readAfter(i, key, changes...), want+`.*"quarantined":\[\]`, P(54), rule)
	}
}

// overtake lets an edit reach a returning node before the creation that it builds on, which lies behind a large write.
// The editor's next write builds on nothing, and the node is asked for it again and again. judgeLog has the rule.
func overtake(r *round) {
	all, key := r.Perm(r.size()), r.drillKey("overtaken")
	away, maker, editor := all[0], all[1], all[2]
	r.allCurrent(all...)
	r.cutOff([]int{away})
	r.edit(maker, "put", "drill/ballast", doc{"text": noise(900_000)})
	created := r.edit(maker, "put", key, doc{"v": 1})
	r.readAfter(editor, key, created)
	r.edit(editor, "patch", key, doc{"w": 1})
	free := r.client("log", editor).logOne("")
	r.heal()
	writer, seq := splitChange(created)
	for c := r.client("peek", away); r.going() && c.clock().applied()[writer] < seq; sleep(0.05) {
		c.get(free)
	}
}

// drift runs one node with a clock that is 28 s slow, and then 28 s fast. Each time, a document must outlast an epoch that comes well before its deadline.
func drift(r *round) {
	all := r.Perm(r.size())
	right, wrong := all[0], all[1]
	for _, seconds := range []string{"-28", "28"} {
		r.kill(wrong)
		r.fault("clock wrong", wrong, seconds)
		r.startSkewed(wrong, seconds)
		r.seat(all, P(72))
		sleep(3) // it reads its neighbours' clocks
		key, began, holder := r.drillKey("drift"), r.now(), map[string]int{"-28": wrong, "28": right}[seconds]
		hold := edit{Op: "put", Key: key, Doc: doc{"holder": "first"}, IfAbsent: true, TTL: "27s"}
		if !r.demand(r.at(holder).write("", hold), "^200", P(16), "a sound write was refused") {
			break
		}
		r.askForEpoch(holder)
		if hold.Doc = (doc{"holder": "second"}); holder != wrong {
			r.at(wrong).write("", hold)
			r.askForEpoch(wrong)
		}
		if read := r.at(holder).get(key); r.now() < began+25 {
			r.demand(read, `^200 .*"doc":\{"holder":"first"\}`, P(45, 58), "a clock that was a little wrong ended a hold before its deadline")
		}
	}
	r.kill(wrong)
	r.fault("clock right", wrong, "")
	r.start(wrong)
	r.recover(wrong)
}

// largeWrite has one depot store 200 kB, which every other must show within a minute.
func largeWrite(r *round) {
	change := r.edit(r.any(), "put", "drill/ballast", doc{"text": noise(200_000)})
	each(r.size(), func(i int) {
		r.demand(r.readAfter(i, "drill/none", change), "^404", P(31), "a write that needs seconds on the link took over a minute")
	})
}

// restoreLapsed lets two documents expire, wipes their depot's disk once an epoch has taken them, and then retries one and discards the other.
func restoreLapsed(r *round) {
	all, prefix := r.Perm(r.size()), r.drillKey("lapsed")+"/"
	owner, operator := all[0], all[1]
	r.allCurrent(all...)
	list := func(node int, key string) func() *Event {
		return func() *Event {
			return r.at(node).call("GET", "/v1/quarantine?reason=lapsed&node="+r.depot(owner)+"&prefix="+prefix+key, "")
		}
	}
	for _, key := range []string{"kept", "dropped"} {
		r.demand(r.at(owner).write("", edit{Op: "put", Key: prefix + key, Doc: doc{"v": key}, TTL: "4s"}), "^200", P(16), "a sound write was refused")
	}
	const taken = `^200 .*"final":true.*"final":true`
	if !r.await(list(operator, ""), `^200 .*"v":"dropped".*"v":"kept"`, P(79), "a document that expired cannot be found from another node") ||
		!r.await(func() *Event { r.askForEpoch(operator); sleep(1); return list(operator, "")() }, taken, P(79), "a document that an epoch took is not listed") {
		return
	}
	r.demand(r.at(owner).get(prefix+"kept"), `^404 .*"quarantined":\[\]`, P(80), "a read shows a lapsed value")
	r.demand(r.at(owner).call("GET", "/v1/quarantine/counts?prefix="+prefix, ""), `^200 .*"total":0`, P(80), "a lapsed value counts as quarantined")

	r.kill(owner)
	r.replaceDisk(owner, "wipe")
	listed := r.poll(taken, list(operator, ""))
	r.start(owner)
	r.allCurrent(owner)
	if r.demand(listed, taken, P(79), "lapsed values went with their depot's disk") {
		dropped, kept := listed.A().Entries[0].ID, listed.A().Entries[1].ID
		r.await(func() *Event { return r.at(operator).call("DELETE", "/v1/quarantine/"+dropped, "") }, "^200", P(80), "a lapsed value could not be discarded")
		r.await(list(all[2], "dropped"), `^200 .*"entries":\[\]`, P(80), "a lapsed value that was discarded is still listed")
		r.await(func() *Event { return r.at(operator).call("POST", "/v1/quarantine/"+kept+"/retry", "") }, "^200", P(80), "a lapsed value could not be retried")
		r.await(func() *Event { return r.at(operator).get(prefix + "kept") }, `^200 .*"doc":\{"v":"kept"\}.*"expires"`, P(80), "a retry did not bring a lapsed document back with its ttl")
	}
	r.recover(owner)
}

// writeWhileFetching brings a depot back on links that need over 20 s for the epoch that it missed. Its writes must not wait for that.
func writeWhileFetching(r *round) {
	these, others := r.some(1)
	i := these[0]
	r.allCurrent(r.Perm(r.size())...)
	r.cutOff(these)
	for k := range 5 {
		r.edit(others[0], "put", fmt.Sprint("spare/", k), doc{"text": noise(900_000)})
	}
	key := r.drillKey("handed")
	change := r.edit(i, "increment", key, doc{"n": 1})
	missed := r.askForEpoch(others[0])
	r.demand(missed, "^200", P(14), "a majority could not compact")
	r.net.setThin(i, true)
	r.heal()
	for n := 1; n <= 3; n++ { // the first was made offline, and the others while it fetches
		read := r.at(others[n%len(others)]).call("GET", "/v1/docs/"+key+"?wait=15s", "", "Tideline-After", change)
		if read.Status != 200 || r.statusOf(i)().epoch() < missed.epoch() {
			r.demand(read, fmt.Sprintf(`^200 .*"doc":\{"n":%d\}`, n), P(81), "a write at a depot that was fetching an epoch did not reach another, once, in 15 s")
		}
		change = r.edit(i, "increment", key, doc{"n": 1})
	}
	r.net.setThin(i, false)
	r.demand(r.readAfter(others[0], key, change), `^200 .*"doc":\{"n":4\}`, P(4, 81), "increments that were handed in do not count once")
	r.allCurrent(i)
	r.demand(r.at(i).get(key), `^200 .*"doc":\{"n":4\}`, P(4, 81), "increments that were handed in do not count once")
}

// retryLostHolds has two depots that are out of touch claim the same keys, and then retries all the lost claims by a filter.
func retryLostHolds(r *round) {
	const holds = 5
	all, prefix := r.Perm(r.size()), r.drillKey("holds")+"/"
	r.allCurrent(all...)
	r.cutOff(all[:1])
	var changes []string
	for k := range holds {
		for _, i := range []int{all[k%2], all[1-k%2]} {
			claim := r.at(i).write("", edit{Op: "put", Key: fmt.Sprint(prefix, k), Doc: doc{"holder": name(i)}, IfAbsent: true})
			r.demand(claim, "^200", P(16), "a sound write was refused")
			changes = append(changes, claim.A().Change)
		}
	}
	r.heal()
	operator := r.any()
	r.readAfter(operator, prefix, changes...)
	if r.Intn(3) > 0 { // the holds are then final
		r.askForEpoch(operator)
	}
	for _, dry := range []string{"&dry_run=true", ""} {
		r.demand(r.at(operator).call("POST", "/v1/quarantine/retry?reason=lost-claim&prefix="+prefix+dry, ""),
			fmt.Sprintf(`^200 .*"settled":0,.*"refused":\[(\{[^}]*"key":"%s\d"[^}]*\},?){%d}\]`, prefix, holds), P(83), "a retry by filter did not refuse and report each lost claim")
	}
	r.demand(r.at(operator).entries(prefix), fmt.Sprintf(`^200 (.*"reason":"lost-claim"){%d}`, holds), P(83), "a lost claim that was refused is no longer listed")
	for _, entry := range r.at(operator).entries(prefix).A().Entries {
		winner := all[1-slices.Index(all, nodeNamed(entry.Node))]
		r.demand(r.at(operator).get(entry.Key), fmt.Sprintf(`^200 .*"doc":\{"holder":"%s"\}`, name(winner)), P(83), "a retry by filter took a hold from its winner")
	}
}
