package main

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// recordedKey has every site record the keys of these drills, and returns a new one.
func (r *round) recordedKey() string {
	r.await(func() *Event {
		return r.at(0).call("PUT", "/v1/histories/drills", `{"prefix":"drill/recorded/"}`)
	}, `^200 .*"waiting_for":\[\]`, P(109), "a history did not reach every site")
	return r.drillKey("recorded")
}

// recordedPut returns a pattern for the write's record.
func (r *round) recordedPut(node int, key, query string) string {
	doc := fmt.Sprintf(`{"v":%q}`, noise(16))
	r.await(func() *Event { return r.at(node).call("PUT", "/v1/docs/"+key+query, doc) }, "^200", P(109, 16), "a sound write was refused")
	return `"after":` + regexp.QuoteMeta(doc)
}

// completeHistory waits for an answer that calls every site complete until now. It must then be right at once.
func (r *round) completeHistory(node int, key string) *Event {
	var page *Event
	now := time.Now()
	r.await(func() *Event {
		page = r.at(node).call("GET", "/v1/history/"+key, "")
		var answer struct {
			Until  map[string]time.Time `json:"complete_until"`
			Silent []string
		}
		_, body, _ := strings.Cut(outcome(page), " ")
		late := &Event{Node: node, Method: "GET", Path: page.Path}
		if decode([]byte(body), &answer) != nil || len(answer.Silent) > 0 || len(answer.Until) < r.size() {
			late.Err = body + "."
		}
		for site, until := range answer.Until {
			if until.Before(now) {
				late.Err += fmt.Sprint(site, " ", until, ". ")
			}
		}
		return late
	}, "^0 $", P(110), "a history did not become complete")
	return page
}

// outliveRecorder has a site write while it is cut off, and be killed. Once it has handed over, its disk goes.
func outliveRecorder(r *round) {
	origin, key := r.any(), r.recordedKey()
	r.cutOff([]int{origin})
	records := []string{r.recordedPut(origin, key, ""), r.recordedPut(origin, key, "")}
	r.kill(origin)
	r.start(origin)
	records = append(records, r.recordedPut(origin, key, ""))
	all := "^200 .*" + strings.Join(records, ".*")
	r.demand(r.at(origin).call("GET", "/v1/history/"+key, ""), all, P(109), "a site that is cut off lacks its own records")
	r.demand(r.statusOf(origin)(), `"unshared":\{[^}]*"records":([3-9]|\d\d)`, P(109), "records that only one disk has are not counted as unshared")
	r.drainAndWipe(origin)
	for node := range r.size() {
		r.awaitShared(node)
		r.demand(r.completeHistory(node, key), all, P(109, 110), "an answer that is complete lacks a record")
	}
}

// eraseWhileAway erases a key's history while a site that has more of it is cut off.
func eraseWhileAway(r *round) {
	these, others := r.some(1)
	key := r.recordedKey()
	r.recordedPut(others[0], key, "?copies=2&wait=30s")
	r.cutOff(these)
	r.recordedPut(these[0], key, "")
	sleep(1) // since an erasure goes by the clocks
	r.await(func() *Event { return r.at(others[0]).call("DELETE", "/v1/history/"+key, "") }, "^200", P(111, 16), "a sound erasure was refused")
	later := r.recordedPut(others[0], key, "")
	r.mend()
	for node := range r.size() {
		r.demand(r.completeHistory(node, key), `^200 \{"records":\[\{[^{]*"before":(null|\{[^{]*\}),`+later+`[^{]*(\{[^{]*"reason"[^{]*)*\}\]`, P(111), "an erased record has come back, or a later one has gone")
	}
}
