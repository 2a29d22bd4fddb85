package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync/atomic"
)

// ask sends a request whose answer only a drill can judge.
func (r *round) ask(node int, method, path, body string, head ...string) *Event {
	return r.at(node).askZone(node, 0, method, path, body, head...)
}

// trespass asks a partial leaf for what is not in its share, and then searches its disk for the hidden half of a batch.
func trespass(r *round) {
	leaf, shown := r.size()-1, r.drillKey("half")
	secret := noise(24)
	hidden := "hidden/" + secret
	made := r.at(0).write("", edit{Op: "put", Key: hidden, Doc: doc{secret: secret}, IfAbsent: true}, edit{Op: "put", Key: shown, Doc: doc{"v": 1}})
	r.demand(r.readAfter(leaf, shown, made.A().Change), "^200", P(99), "a partial leaf does not show its part of a batch")
	for _, try := range [][3]string{
		{"GET", "/v1/docs/" + hidden}, {"GET", "/v1/docs?prefix=hidden/"}, {"GET", "/v1/changes?prefix=hidden/"}, {"GET", "/v1/watch?prefix=hidden/"},
		{"GET", "/v1/quarantine?prefix=hidden/"}, {"GET", "/v1/quarantine?reason=superseded&node=d0"}, {"GET", "/v1/quarantine?reason=lapsed&node=d0"},
		{"GET", "/v1/quarantine?reason=spent&node=d0"}, {"GET", "/v1/quarantine?reason=released&node=d0"}, {"GET", "/v1/backup"},
		{"POST", "/v1/query", `{"prefix":"hidden/","where":{"v":1}}`}, {"POST", "/v1/tokens", `{"name":"mine","role":"admin"}`},
		{"PUT", "/v1/docs/" + hidden, "{}"}, {"DELETE", "/v1/docs/" + hidden}, {"PUT", "/v1/docs/lease/x", "{}"}, {"POST", "/v1/increment/lease/x", `{"n":1}`},
		{"POST", "/v1/batch", encode(doc{"edits": []edit{{Op: "delete", Key: shown}, {Op: "delete", Key: hidden}}})},
		{"POST", "/v1/batch", encode(doc{"edits": []edit{{Op: "delete", Key: shown}, {Op: "put", Key: "lease/x", Doc: doc{"v": 1}, IfAbsent: true}}})},
		{"PUT", "/v1/indexes/mine", `{"prefix":"drill/","fields":["v"]}`},
	} {
		r.demand(r.ask(leaf, try[0], try[1], try[2]), `^403 .*"outside_share"`, P(98), "a partial leaf did not refuse what is outside its share")
	}
	for range 2 { // before an epoch, and after
		r.demand(r.at(leaf).get(shown), "^200", P(98, 51), "a batch that was refused took effect")
		files, _ := exec.Command("grep", "-rlF", "-e", secret, r.data(leaf), r.data(leaf)+".log").Output()
		r.demand(&Event{Node: leaf, Method: "grep", Err: string(files)}, "^0 $", P(97), "a partial leaf's disk has a key outside its share")
		r.compact(0)
		sleep(2)
	}
	r.cutOff([]int{leaf})
	r.await(r.statusOf(leaf), `"state":"offline"`, P(19), "a leaf that is cut off does not say so")
	r.demand(r.take(leaf, shown+"/offline", "nobody"), `^503 .*"unavailable"`, P(100), "a partial leaf took a claim while it was offline")
}

// claimThroughUpstream has a partial leaf make conditional increments while full nodes, and the leaf itself, are killed and cut off. Each must count as it was answered.
func claimThroughUpstream(r *round) {
	leaf, key := r.size()-1, r.drillKey("through")
	change := r.edit(0, "put", key, doc{"n": 0})
	each(r.size(), func(i int) { r.readAfter(i, key, change) })
	var granted atomic.Int64
	var over atomic.Bool
	each(7, func(k int) {
		for n := 0; k == 0 && n < 5; n++ {
			sleep(1 + r.Float64())
			if victim := r.any(); r.Intn(3) == 0 {
				r.cutOff([]int{victim})
			} else {
				r.kill(victim)
			}
			sleep(2 * r.Float64())
			r.mend()
			over.Store(n == 4)
		}
		for ; !over.Load(); sleep(0.02) {
			id := fmt.Sprint("through", r.ops.Add(1))
			send := func() *Event {
				return r.ask(leaf, "POST", "/v1/increment/"+key, `{"n":1}`, "If-Match", "*", "Idempotency-Key", id)
			}
			e := send()
			if inDoubt(e) {
				e = r.poll("^20", send)
			}
			if r.demand(e, `^(20|503 .*"unavailable")`, P(100), "a partial leaf's claim got no answer that the contract has"); e.ok() {
				granted.Add(1)
			}
		}
	})
	each(r.size(), func(i int) {
		r.await(r.reader(i, key), fmt.Sprintf(`^200 .*"doc":\{"n":%d\}`, granted.Load()), P(100, 4, 1), "a partial leaf's claims did not each count as they were answered")
	})
}

// changeUrgency kills a leaf again and again, and often starts it with other urgent prefixes. Each of its clients counts up a key of its own meanwhile.
func changeUrgency(r *round) {
	leaf, base := r.Full, r.drillKey("urgent")
	key := func(k int) string { return fmt.Sprint(base, "/", k%3, "/", k) }
	var counts [6]int
	var over atomic.Bool
	each(len(counts)+1, func(k int) {
		for ; k == len(counts) && !over.Load(); over.Store(!r.going()) {
			if r.wait(0.2, 4); r.Intn(3) == 0 {
				r.cutOff([]int{leaf})
				r.wait(0, 2)
			}
			if r.kill(leaf); r.Intn(3) > 0 {
				r.swarm.nodes[leaf].urgent = nil
				for _, n := range r.Perm(3)[:r.Intn(3)] {
					r.swarm.nodes[leaf].urgent = append(r.swarm.nodes[leaf].urgent, fmt.Sprint(base, "/", n, "/"))
				}
				r.fault("urgent", leaf, fmt.Sprint(r.swarm.nodes[leaf].urgent))
			}
			if r.Intn(4) == 0 {
				r.damageFile(leaf, "^urgent/", r.Rand)
				r.mend()
				r.allCurrent(leaf)
			}
			r.start(leaf)
			r.wait(0, 1)
			r.heal()
		}
		for sound := true; sound && !over.Load(); sleep(0.01) {
			counts[k]++
			for n := counts[k]; n >= max(1, counts[k]-1); n-- { // the new write, and then the one before it again
				r.await(func() *Event {
					return r.ask(leaf, "POST", "/v1/increment/"+key(k), `{"n":1}`, "Idempotency-Key", fmt.Sprint(key(k), "#", n))
				}, "^200", P(105, 16), "a leaf with urgent prefixes took no write for a minute")
			}
			sound = r.demand(r.poll("^[24]", r.reader(leaf, key(k))), fmt.Sprintf(`^200 .*"doc":\{"n":%d\}`, counts[k]), P(105, 25, 56), "a counter is wrong at the leaf that alone adds to it")
		}
	})
	each(len(counts), func(k int) {
		r.await(r.reader(0, key(k)), fmt.Sprintf(`^200 .*"doc":\{"n":%d\}`, counts[k]), P(105, 93, 4), "a leaf's increments did not each count once")
	})
}

// shutOutLeaf starts a leaf of each kind, and then removes it or revokes its certificate.
func shutOutLeaf(r *round) {
	for _, share := range [][]string{nil, {"--leaf", "--read", "drill/", "--write", "drill/"}} {
		depot, first, secret, planted := fmt.Sprint("ship", r.ops.Add(1)), r.drillKey("first"), r.drillKey("secret"), r.drillKey("planted")
		r.command(append([]string{r.binary, "swarm", "enroll", filepath.Join(r.dir, "ca"), depot}, share...)...)
		o := r.startBeside(depot, r.credential(depot), "--upstream", r.peer(0), "--upstream", r.peer(2), "--pace", "1s")
		r.await(func() *Event { return o.ask("", "PUT", "/v1/docs/"+first, "{}") }, "^200", P(95), "a new leaf did not join")
		r.await(r.reader(1, first), "^200", P(93), "a new leaf's write did not arrive")
		r.await(func() *Event { return r.at(1).call("GET", "/v1/leaves", "") }, regexp.QuoteMeta(depot), P(96), "a leaf is not listed")
		if r.Intn(2) == 0 {
			r.demand(r.at(1).call("POST", "/v1/members/"+depot+"/revoke?serial="+serialOf(r.credential(depot)), ""), "^20", P(96), "a leaf's certificate could not be revoked")
		} else {
			r.demand(r.at(1).call("DELETE", "/v1/members/"+depot, ""), "^20", P(96), "a leaf could not be removed")
		}
		heard := r.edit(1, "put", first, doc{"v": 2})
		each(r.Full, func(i int) { r.readAfter(i, first, heard) })
		sleep(1)
		r.edit(0, "put", secret, doc{"v": 1})
		o.ask("", "PUT", "/v1/docs/"+planted, "{}")
		sleep(4)
		r.demand(o.ask("", "GET", "/v1/docs/"+secret, ""), "^404", P(96), "a leaf that was shut out got a document")
		r.demand(r.at(0).get(planted), "^404", P(96), "a leaf that was shut out planted a document")
		o.stop()
	}
}
