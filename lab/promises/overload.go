package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// flood sends one node batches at a rate that grows by half each second, whatever it answers, until it has refused a few hundred.
// None is sent again, and each creates a key of its own, which tells whether it was written.
func flood(r *round) {
	const enoughRefused, mostWaiting = 300, 5000
	i := r.any()
	r.allCurrent(i)
	r.fault("burst", i, "flood")
	var refused, waiting atomic.Int64
	var all sync.WaitGroup
	for rate := 20.0; r.going() && refused.Load() < enoughRefused && waiting.Load() < mostWaiting; rate *= 1.04 {
		for range int(rate / 10) {
			waiting.Add(1)
			all.Go(func() {
				defer waiting.Add(-1)
				c := r.client("flood", i)
				edits := []edit{{Op: "put", Key: floodKey(c.op), Doc: doc{"v": 1}}}
				for k := range 200 {
					edits = append(edits, edit{Op: "increment", Key: fmt.Sprint("spare/", (c.op*200+k)%20000), Doc: doc{"n": 1}})
				}
				if c.call("POST", "/v1/batch", encode(doc{"edits": edits})).Status == 503 {
					refused.Add(1)
				}
			})
		}
		sleep(0.1)
	}
	all.Wait()
	r.fault("burst ends", i, "")
	r.wait(8, 12)
}

func floodKey(op int) string { return fmt.Sprint("flood/", op) }

// shed says whether a request was refused as the contract allows, and with word of when to try again:
// in a flood, as one of a burst's own after 15 s, or while the node was far behind with a burst.
func (j *judge) shed(e *Event) bool {
	began := j.previous(e.Node, e.T1, "burst")
	return e.Status == 503 && e.A().Code == "unavailable" && e.RetryAfter != "" && began != nil && e.T0 < j.next(e.Node, began.T0, "burst ends").T0 &&
		(began.Note == "flood" || e.Who == "bulk" && e.T1-e.T0 >= 15 || j.isFarBehind(began, e))
}

// isFarBehind says whether a burst was in its third second or later, and many of its clients had asked for the like of a request and had yet to be served,
// while the node went on serving others. Its batches excuse no other write, and its queries nothing but pages.
func (j *judge) isFarBehind(burst, e *Event) bool {
	const many = 64
	like, _, _ := strings.Cut(e.Path, "?")
	if e.Method == "GET" && slices.Contains([]string{"/v1/docs", "/v1/changes", "/v1/quarantine", "/v1/conflicts"}, like) {
		like = "/v1/query"
	}
	if e.T1 < burst.T0+2 || like != "/v1/query" && e.Who != "bulk" {
		return false
	}
	unserved, hasServed, isServing := map[int]bool{}, false, false
	return slices.ContainsFunc(j.calls, func(other *Event) bool {
		if other.T0 < burst.T0 || other.T0 > e.T1 || other.Who != "bulk" || other.Node != e.Node || other.Path != like {
			return false
		}
		if other.T1 > e.T1 || !other.ok() && other.T1 > e.T1-1 {
			unserved[other.Op] = true
		}
		isServing = isServing || other.ok() && other.T1 > e.T1
		hasServed = hasServed || other.ok() && other.T1 <= e.T1 && other.T1 > e.T1-2
		return len(unserved) >= many && hasServed && isServing
	})
}

func (j *judge) judgeFloods() {
	var waits []float64
	for _, e := range j.calls {
		if e.Who != "flood" {
			continue
		}
		written := j.audits[1].docs[0][floodKey(e.Op)] != nil
		if e.ok() {
			j.expect(written, P(1, 84), "a write that an overloaded node acknowledged is lost", e)
		} else if e.Status == 503 {
			j.expect(!written, P(84), "a write that an overloaded node refused was made", e)
			waits = append(waits, e.T1-e.T0-j.frozen(e.Node, e.T0, e.T1))
		}
	}
	// Those that came before the node knew of the overload have waited for that. So this is asked of a tenth, which came after.
	if slices.Sort(waits); len(waits) >= 100 {
		j.expect(waits[len(waits)/10] < 1, P(84), "an overloaded node refuses slowly", "nine in ten waited over", waits[len(waits)/10], "s")
	}
}
