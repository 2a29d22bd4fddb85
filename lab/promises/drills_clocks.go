package main

import (
	"fmt"
	"net"
	"time"
)

// setDeadlinesAstray has a node start alone with a wrong clock, and set one deadline by a ttl and one by a time of day. Both must be right once it has met the others.
func setDeadlinesAstray(r *round) {
	for turn := range 2 * (1 + r.Whole + r.Partial) { // one depot and each leaf, both ways
		astray, others, seconds := []int{r.Full - 1 + turn/2}, r.Perm(r.Full-1), skews[turn%2]
		i, relative, absolute := astray[0], r.drillKey("relative"), r.drillKey("absolute")
		r.seat(r.Perm(r.size()), P(72))
		r.kill(i)
		r.cutOff(astray)
		r.fault("clock wrong", i, seconds)
		r.startSkewed(i, seconds)
		r.poll("^200", r.statusOf(i))
		r.edit(i, "put", absolute, doc{"v": 1})
		began, named := time.Now(), time.Now().Add(2*time.Hour)
		r.demand(r.at(i).write("", edit{Op: "put", Key: relative, Doc: doc{"v": 1}, TTL: "30m"}), "^200", P(16), "a sound write was refused")
		run, _ := r.life(i)
		conn, err := net.Dial("tcp", r.redis(i, run))
		must(err)
		_, err = converse(conn, fmt.Sprint("PEXPIREAT ", absolute, " ", named.UnixMilli()))
		must(err)
		conn.Close()
		ended := time.Now()
		r.compactTimes(r.Intn(2), others)
		r.heal()
		for range 2 { // while the others outvote its clock, and once that is mended
			r.seat(r.Perm(r.size()), P(72))
			r.awaitDeadline(others[0], relative, began.Add(30*time.Minute-clockError), ended.Add(30*time.Minute+clockError))
			r.awaitDeadline(others[0], absolute, named.Add(-time.Millisecond), named.Add(time.Hour+clockError))
			r.kill(i)
			r.fault("clock right", i, "")
			r.start(i)
		}
	}
}

// clockError is by how much docs/formats/rules-time.md lets a corrected clock be wrong.
const clockError = 2 * time.Second

func (r *round) awaitDeadline(node int, key string, earliest, latest time.Time) {
	r.await(func() *Event {
		e := r.at(node).get(key)
		if at, _ := time.Parse(time.RFC3339Nano, e.A().Expires); at.Before(earliest) || at.After(latest) {
			return e
		}
		return &Event{Node: node, Path: key, Status: e.Status, Err: "in time"}
	}, "^200 in time", P(104, 45), "a deadline is wrong after its depot's clock was corrected")
}
