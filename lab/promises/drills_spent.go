package main

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
)

// churn claims, edits and releases keys that are this client's alone, singly and in batches, until it is stopped. It returns the holders of those that it still has.
func (c *client) churn(prefix string, stop *atomic.Bool) map[string]string {
	held := map[string]string{}
	for n := 0; !stop.Load(); n++ {
		c.step()
		var edits []edit
		for _, k := range c.Perm(4)[:1+c.Intn(4)/3] {
			e := edit{Op: "put", Key: fmt.Sprint(prefix, n/200+k), Doc: doc{"v": c.token()}, IfAbsent: true}
			if held[e.Key] != "" {
				if e.Op, e.IfAbsent, e.IfMatch = "patch", false, "*"; c.Intn(4) > 0 {
					e.Op, e.Doc = "delete", nil
				}
			}
			edits = append(edits, e)
		}
		if e := c.write("", edits...); !e.ok() {
			c.r.demand(e, "^200", P(26, 92), "a claim or a release that had no rival was refused")
			break
		}
		for _, e := range edits {
			if delete(held, e.Key); e.Doc != nil {
				held[e.Key] = e.Doc["v"].(string)
			}
		}
	}
	return held
}

// spendClaims has a depot claim and release many keys while it is alone, and go on as it returns. That may be for a moment at first, or into a kill.
func spendClaims(r *round) {
	away, others := r.some(1)
	i, prefix := away[0], r.drillKey("spent")+"/"
	r.cutOff(away)
	r.kill(i) // so that it knows at once that it is alone
	r.start(i)
	var stop atomic.Bool
	var helds [4]map[string]string
	each(len(helds)+1, func(k int) {
		if k < len(helds) {
			helds[k] = r.client(fmt.Sprint("churn", k), i).churn(fmt.Sprint(prefix, k, "/"), &stop)
			return
		}
		sleep(3)
		r.compactTimes(r.Intn(3), others)
		r.heal()
		switch sleep(2 * r.Float64()); r.Intn(3) {
		case 0:
			r.kill(i)
		case 1:
			r.cutOff(away)
			sleep(1)
		}
		r.mend()
		sleep(1)
		stop.Store(true)
	})
	held := map[string]string{}
	for _, some := range helds {
		maps.Copy(held, some)
	}
	last := r.drillKey("last")
	change := r.edit(i, "put", last, doc{"v": 1})
	r.awaitShared(i)
	for range 2 {
		for node := range r.size() {
			r.readAfter(node, last, change)
			shown := map[string]string{}
			for _, row := range r.at(node).pages("/v1/docs?prefix=" + prefix) {
				shown[row.Key], _ = row.Doc["v"].(string)
			}
			wrong := slices.DeleteFunc(union(held, shown), func(key string) bool { return held[key] == shown[key] })
			r.demand(&Event{Node: node, Err: fmt.Sprint(wrong)}, `^0 \[\]$`, P(1, 92), "a claim that is held does not show, or a released one does")
			r.demand(r.at(node).entries(prefix), `"entries":\[\]`, P(6, 92), "a claim that had no rival is quarantined")
		}
		r.compact(others[0])
	}
	r.demand(r.at(i).call("GET", "/v1/quarantine?reason=superseded&prefix="+prefix, ""), `"entries":\[\]`, P(92), "a spent claim is listed as superseded")
	list := "/v1/quarantine?reason=spent&prefix=" + prefix + "&node=" + r.depot(i)
	own := r.at(i).pages(list)
	r.mark("spent", "", float64(len(own)))
	r.demand(&Event{Err: fmt.Sprint(len(r.at(others[0]).pages(list)))}, fmt.Sprintf("^0 %d$", len(own)), P(92), "another node lists other spent claims")
	r.demand(&Event{Err: describe(slices.DeleteFunc(own, func(e *Answer) bool { return e.Doc["v"] != held[e.Key] }))}, "^0 $", P(92), "a claim that is held is listed as spent")
}
