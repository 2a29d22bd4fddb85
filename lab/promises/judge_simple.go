package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// These rules are for the keys whose right value can be worked out exactly.

func number(v any) int64 {
	n, _ := v.(json.Number)
	i, _ := n.Int64()
	return i
}

// applied returns a document after an edit, or nil if there is none. It leaves the old one as it was.
func applied(old doc, e edit) doc {
	switch e.Op {
	case "delete":
		return nil
	case "put":
		return e.Doc
	}
	now := doc{}
	maps.Copy(now, old)
	for field, value := range e.Doc {
		if inner, is := value.(doc); is {
			was, _ := now[field].(doc)
			now[field] = applied(was, edit{Op: e.Op, Doc: inner})
		} else if e.Op == "increment" {
			now[field] = json.Number(fmt.Sprint(number(now[field]) + number(value)))
		} else if now[field] = value; value == nil {
			delete(now, field)
		}
	}
	return now
}

func (j *judge) writesBy(who string) (writes []*write) {
	for _, w := range j.writes {
		if w.Who == who {
			writes = append(writes, w)
		}
	}
	return writes
}

// mirror applies a page of the change feed to a copy.
func mirror(copy map[string]doc, e *Event) {
	if param(e, "since") == "" {
		clear(copy)
	}
	for _, c := range e.A().Changes {
		if copy[c.Key] = c.Doc; c.Deleted {
			delete(copy, c.Key)
		}
	}
}

func byKey(rows []*Answer) map[string]doc {
	docs := map[string]doc{}
	for _, row := range rows {
		docs[row.Key] = row.Doc
	}
	return docs
}

// judgeOwn replays each single writer's requests on a plain map.
func (j *judge) judgeOwn() {
	writes := map[*Event]*write{}
	for _, w := range j.writesBy("own") {
		writes[w.Event] = w
	}
	models, copies := map[string]map[string]doc{}, map[string]map[string]doc{}
	allowed := map[string][]string{} // for each key, the values that it may end on
	holed := map[string]bool{}
	for _, e := range j.calls {
		if e.Who != "own" {
			continue
		}
		twice := strings.Contains(e.Path+e.Body, ".twice/") // these keys lie outside the prefix that is scanned
		me := fmt.Sprint(e.Node, e.Disk, twice)
		if models[me] == nil {
			models[me], copies[me] = map[string]doc{}, map[string]doc{}
		}
		model := models[me]
		switch w := writes[e]; {
		case w != nil:
			if (w.acked || w.refused) && !holed[w.edits[0].Key] {
				wrong := slices.ContainsFunc(w.edits, func(e edit) bool { return e.IfMatch == wrongVersion || e.IfAbsent && model[e.Key] != nil })
				if slices.ContainsFunc(w.edits, func(e edit) bool { return e.IfMatch == "*" }) {
					// The documents do not say whether a condition sees the edits before it in its batch. Either answer will do.
				} else if wrong {
					j.expect(w.Status == 412, P(46, 51), "a false condition did not get 412", w)
				} else {
					j.expect(w.acked, map[bool][]int{true: P(46), false: P(16)}[w.claim], "a sound write was refused", w, w.A().Detail)
				}
			}
			for _, edit := range w.edits {
				if w.refused {
					break
				}
				if allowed[edit.Key] == nil {
					allowed[edit.Key] = []string{"null"}
				}
				if model[edit.Key] = applied(model[edit.Key], edit); w.owed {
					holed[edit.Key] = holed[edit.Key] || len(allowed[edit.Key]) > 1
					allowed[edit.Key] = nil
				}
				if allowed[edit.Key] = append(allowed[edit.Key], encode(model[edit.Key])); model[edit.Key] == nil {
					delete(model, edit.Key)
				}
			}
		case !e.read() || e.Head["Idempotency-Key"] != "":
		case twice:
			if !holed[keyOf(e)] { // one breach for each key is enough
				holed[keyOf(e)] = !j.expect(same(e.A().Doc, model[keyOf(e)]), P(26), "after a batch that edits one key twice, its only writer read something other than it wrote", e, "expected", encode(model[keyOf(e)]))
			}
		case keyOf(e) != "":
			j.expect(same(e.A().Doc, model[keyOf(e)]), P(25, 56, 67), "the only writer of a key read something other than it wrote", e, "expected", encode(model[keyOf(e)]))
			j.expect(len(e.A().Conflicts)+len(e.A().Quarantined) == 0, P(6), "a key with one writer has a conflict or an entry", e)
		case e.Path == "/v1/query":
			var query struct{ Where doc }
			_ = decode([]byte(e.Body), &query)
			want := maps.Clone(model)
			maps.DeleteFunc(want, func(_ string, d doc) bool { return d["tag"] != query.Where["tag"] })
			j.expect(same(byKey(e.A().Docs), want), P(61, 27), "a query's answer is wrong", e, "expected", encode(want))
		case strings.HasPrefix(e.Path, "/v1/changes"):
			if mirror(copies[me], e); !e.A().More {
				j.expect(same(copies[me], model), P(62, 27), "a copy from the feed lacks its client's writes", e, encode(copies[me]), "expected", encode(model))
			}
		case e.Method == "GET":
			j.expect(same(byKey(e.A().Docs), model), P(60, 27), "a scan lacks its client's writes", e, "expected", encode(model))
		}
	}
	for key, values := range allowed {
		if got := encode(j.audits[1].docs[0][key].content()); !holed[key] {
			j.expect(slices.Contains(values, got), P(1, 2, 3, 6), "a key with one writer ended on the wrong value", key, got, "expected", values)
		}
	}
}

func (j *judge) judgeLog() {
	writes, finalIn := map[string]*write{}, map[string]int{}
	shown := map[string]*Event{} // the first read at another node that showed each key
	for _, w := range j.writesBy("log") {
		writes[w.edits[0].Key] = w
	}
	for _, e := range j.calls {
		for _, row := range rows(e) {
			if w := writes[row.Key]; w != nil {
				j.expect(same(row.Doc, w.edits[0].Doc), P(5), "a key shows a value that nobody wrote", e, w)
				if row.Final && (finalIn[row.Key] == 0 || e.epoch() < finalIn[row.Key]) {
					finalIn[row.Key] = e.epoch()
				}
				if e.Node != w.Node && !j.isPartial(e.Node) && shown[row.Key] == nil {
					shown[row.Key] = e
				}
			}
		}
	}
	resting := map[string][]*write{}
	for _, w := range j.writes {
		if w.acked && strings.Contains(w.A().Change, ",") {
			resting[w.writer] = append(resting[w.writer], w)
		}
	}
	for _, e := range j.calls {
		key := keyOf(e)
		w := writes[key]
		if w == nil || !e.read() {
			continue
		}
		found, final := e.Status == 200, e.A().Final
		if e.Head["Tideline-After"] != "" {
			j.expect(found, P(28), "a read with Tideline-After lacks that write", w, e)
		}
		if before := j.clockBefore(e.Node, e.Run, e.T0); holds(before, w) && j.somethingWaits(before, j.clockAfter(e.Node, e.Run, e.T1), resting) {
			j.expect(found, P(44), "while a change waited, a node did not show a write that it held, and that builds on nothing", w, e)
		}
		if finalIn[key] != 0 && e.epoch() >= finalIn[key] {
			j.expect(found && final, P(20), "a view lacks what its epoch holds", w, "is final in", finalIn[key], e)
		}
		j.expect(!final || e.epoch() > w.epoch() || w.run == -1, P(20), "a write is final in an epoch that came before it", w, e)
		if w.before(e) {
			j.expect(found, P(25), "a node denied its own write", w, e)
		} else if w.Node == e.Node && w.Disk < e.Disk && w.acked && j.survivesAmong(w, j.Full) { // nobody waits for what only a leaf has
			if j.previous(e.Node, e.T1, "wipe", "restore").Who == "wipe" {
				j.expect(found, P(29), "a node that began with an empty disk denied a write of its depot that the swarm has", w, e)
			} else {
				j.expect(found || j.cannotKnow(e, w), P(30), "a node on an old disk denied a write of its depot that the swarm has", w, e)
			}
		}
		for _, c := range j.compactions {
			if w.before(c) && e.epoch() >= c.epoch() {
				j.expect(found && final, P(14), "an epoch that was asked for at a depot lacks an earlier write of that depot", w, c, e)
				break
			}
		}
	}
	for key, w := range writes {
		promise := P(1, 2, 3)
		if lost := j.next(w.Node, w.t0, "wipe", "restore"); lost != nil {
			promise = P(1, 7)
			if w.Status == 200 && strings.Contains(w.Path, "copies") {
				promise = P(1, 8)
			}
			if lost.Who == "restore" && j.previous(w.Node, lost.T0, "copy").Note == "backup" {
				promise = append(promise, 73)
			}
		}
		promise = append(promise, j.outlived(w)...)
		j.judgeLag(w)
		if w.owed || shown[key] != nil && !(j.lostWithAnother(w.Node, w.t0) && j.lostWithAnother(shown[key].Node, shown[key].T0)) {
			j.expect(j.audits[1].docs[0][key] != nil, promise, "an acknowledged write is lost", w, "shown by", shown[key])
		}
		if w.Status == 200 && strings.Contains(w.Path, "copies") && w.run != -1 {
			reached := j.reach(w.Node, w.t0, w.T1)
			reached[w.Node] = false
			j.expect(slices.Contains(reached[:j.Full], true), P(8), "a node that was alone claimed a second copy", w)
		}
	}
}

// somethingWaits says whether a node held a write by one clock, and by a later one still lacked a change that the write rests on.
// Resting has the writes that rest on others, by writer, and only each writer's last few are looked at.
func (j *judge) somethingWaits(before, after *Event, resting map[string][]*write) bool {
	for writer, seq := range before.applied() {
		all := resting[writer]
		end := sort.Search(len(all), func(i int) bool { return all[i].seq > seq })
		for _, w := range all[max(0, end-200):end] {
			for change := range strings.SplitSeq(w.A().Change, ",") {
				if other, needed := splitChange(change); after != nil && w.seq <= seq && after.applied()[other] < needed {
					return true
				}
			}
		}
	}
	return false
}

// judgeLag requires that a write crosses a sound link in 10 s, whatever other nodes are fetching.
func (j *judge) judgeLag(w *write) {
	for other := range j.Full {
		t0, t1 := w.t0-10, w.T1+10
		sound := !j.faultsUnknown() && w.acked && !w.stale() && other != w.Node && j.size <= 6 && j.linked(other, w.Node, t0, t1)
		relayed := !j.canLink(other, w.Node) // then any node may be on the way
		for via := 0; relayed && via < j.Full; via++ {
			sound = sound && j.linked(w.Node, via, t0, t1) && j.linked(via, other, t0, t1) && j.frozen(via, t0, t1) == 0
		}
		for _, f := range j.faults {
			if f.Who != "links" && f.T0 > t0-15 && f.T0 < t1 && (relayed || f.Node == other || f.Node == w.Node || f.Who == "stall") && f.T0 > j.marks["load"].T0 {
				sound = false
			}
		}
		if clock := j.clockBefore(other, -1, t1+1); sound && clock != nil && clock.T0 > t1 && j.frozen(other, t0, t1) == 0 {
			j.expect(holds(clock, w), P(22), "a write took over 10 s to cross a sound link", name(other), w)
		}
	}
}

// judgeSums judges the counters that are never set or deleted. Each field but "all" has one writer.
func (j *judge) judgeSums() {
	type part struct{ key, field string }
	parts, owed, sent := map[part][]*write{}, map[part]int64{}, map[part]int64{}
	for _, w := range append(j.writesBy("sum"), j.writesBy("bulk")...) {
		wasShed := w.Status == 503 && w.Who == "bulk" && w.t0 == w.T0 && j.shed(w.Event) // at its only attempt
		for _, e := range w.edits {
			for field, n := range e.Doc {
				p := part{e.Key, field}
				if parts[p] = append(parts[p], w); w.owed {
					owed[p] += number(n)
				}
				if !w.refused && !wasShed {
					sent[p] += number(n)
				}
			}
		}
	}
	for p := range parts {
		got := number(j.audits[1].docs[0][p.key].content()[p.field])
		j.expect(got >= owed[p], P(1, 2, 3), "a counter lacks increments", p, got, "of", owed[p])
		j.expect(got <= sent[p], P(4, 56), "a counter has more than was sent", p, got, "of", sent[p])
	}
	for key, row := range j.audits[1].docs[0] {
		if strings.HasPrefix(key, "sum/") { // this holds even if a disk took some increments with it
			var total int64
			for _, n := range row.Doc {
				total += number(n)
			}
			j.expect(total == 2*number(row.Doc["all"]), P(4, 35), "a shared counter is not the sum of its parts", "at rest:", key, encode(row.Doc))
		}
	}
	for _, e := range j.calls {
		if key := keyOf(e); e.Who == "sum" && key != "" && e.read() {
			var total int64
			mine := fmt.Sprintf("d%d-%d", e.Node, e.Disk)
			for _, field := range union(e.A().Doc, doc{mine: nil}) {
				if field == "all" {
					continue
				}
				got := number(e.A().Doc[field])
				var most int64
				oneWriter, passed := true, got == 0 // another writer's increments may overtake those of a process that has ended
				for _, w := range parts[part{key, field}] {
					if w.t0 < e.T1 {
						most += number(w.edits[0].Doc[field])
						oneWriter, passed = oneWriter && w.acked && w.writer == parts[part{key, field}][0].writer, passed || most == got
					}
				}
				total += got
				j.expect(got <= most, P(4), "a counter has more than was sent", field, "at most", most, e)
				j.expect(passed || !oneWriter, P(4), "a counter has an increment without one that its writer made before", field, e)
				if field == mine {
					j.expect(got >= most, P(25), "a counter lacks its client's increments", field, "expected", most, e)
				}
			}
			j.expect(total == number(e.A().Doc["all"]), P(4, 35), "a shared counter is not the sum of its parts", e)
		}
	}
}

func (j *judge) judgeBank() {
	copies := map[int]map[string]doc{}
	for _, e := range j.calls {
		if e.Method != "GET" || e.Status != 200 || param(e, "prefix") != "bank/" {
			continue
		}
		docs, promise := byKey(e.A().Docs), P(49, 20)
		if strings.HasPrefix(e.Path, "/v1/changes") {
			if copies[e.Node] == nil {
				copies[e.Node] = map[string]doc{}
			}
			if mirror(copies[e.Node], e); e.A().More {
				continue
			}
			docs, promise = copies[e.Node], P(49, 62)
		}
		var total int64
		for _, d := range docs {
			total += number(d["n"])
		}
		j.expect(len(docs) == 6 && total == 0 && same(docs["bank/p"], docs["bank/q"]), promise, "a view has part of a batch", encode(docs), e)
	}
}

func (j *judge) judgeLeases() {
	last := map[string]*write{}
	writes := map[*Event]*write{}
	for _, w := range j.writesBy("lease") {
		writes[w.Event] = w
	}
	for _, e := range j.calls {
		for _, row := range rows(e) {
			if deadline, err := time.Parse(time.RFC3339Nano, row.Expires); err == nil {
				j.expect(j.wall+e.T0 < float64(deadline.UnixMilli())/1e3+0.05, P(58), "a document shows after its deadline", row.Key, row.Expires, e)
			}
		}
		if w := writes[e]; w != nil {
			if j.expect(!w.refused, P(58, 46), "a key that had expired could not be claimed", w); !w.refused {
				last[w.edits[0].Key] = w
			}
		} else if w := last[keyOf(e)]; w != nil && w.before(e) && e.read() {
			ttl, _ := time.ParseDuration(w.edits[0].TTL)
			if e.T1 < w.t0+ttl.Seconds()-0.05 {
				j.expect(same(e.A().Doc, w.edits[0].Doc) && e.A().Expires != "" || len(e.A().Quarantined) > 0, P(58, 25), "a document went before its deadline", w, e)
			} else if e.T0 > w.T1+ttl.Seconds()+0.05 {
				j.expect(e.Status == 404, P(58), "a document outlived its ttl", w, e)
			}
		}
	}
}

func (j *judge) judgeDuels() {
	rounds := map[any][]*write{}
	for _, w := range j.writesBy("duel") {
		rounds[w.edits[0].Doc["round"]] = append(rounds[w.edits[0].Doc["round"]], w)
	}
	for _, rivals := range rounds {
		granted, refused := 0, 0
		for _, w := range rivals {
			if w.acked {
				granted++
			} else if w.refused {
				refused++
			}
		}
		j.expect(granted <= 1 && refused < 3, P(46), "of three claims on one version, one node did not grant exactly one", rivals)
	}
}

func (j *judge) judgeFeeds() {
	copies, issuedBy := make([]map[string]doc, j.size), map[string]int{}
	complete := make([]bool, j.size)
	for _, e := range j.calls {
		if !strings.HasPrefix(e.Path, "/v1/changes") || e.Status == 0 || e.Status >= 500 {
			continue
		}
		if since := param(e, "since"); since != "" && issuedBy[since] == e.Disk && j.previous(e.Node, e.T1, "damage") == nil {
			j.expect(e.Status == 200, P(63), "a cursor was refused", e)
		}
		if e.Status != 200 {
			continue
		}
		if _, known := issuedBy[*e.A().Next]; !known {
			issuedBy[*e.A().Next] = e.Disk
		}
		if e.Who == "feed" {
			if copies[e.Node] == nil {
				copies[e.Node] = map[string]doc{}
			}
			mirror(copies[e.Node], e)
			complete[e.Node] = !e.A().More && e.T0 > j.audits[1].at
		}
	}
	for node, copy := range copies {
		if complete[node] {
			j.sameAsAudit(node, copy, func(doc) bool { return true }, P(62), "a copy from the feed differs from the node's documents")
		}
	}
}

func (j *judge) sameAsAudit(node int, copy map[string]doc, wanted func(doc) bool, promise []int, rule string) {
	want := map[string]doc{}
	for key, row := range j.audits[1].docs[node] {
		if strings.HasPrefix(key, "mix/") && wanted(row.Doc) {
			want[key] = row.Doc
		}
	}
	for _, key := range union(copy, want) {
		j.expect(same(copy[key], want[key]), promise, rule, name(node), key, encode(copy[key]), "expected", encode(want[key]))
	}
}

// judgeWatches requires an event between any two reads of a key that differ, or soon after the second.
func (j *judge) judgeWatches() {
	if j.marks["watches end"] == nil {
		return
	}
	for node := range j.size {
		named, live := map[string][]float64{}, map[string]doc{}
		began := -1.0
		for _, e := range j.events {
			a := e.A()
			switch {
			case e.Kind != "watch" || e.Node != node || e.T0 > j.marks["watches end"].T0:
			case e.Who == "live":
				if a.Type == "ready" || a.Type == "reset" {
					clear(live)
				}
				for _, row := range a.Docs {
					if live[row.Key] = row.Doc; row.Unmatched {
						delete(live, row.Key)
					}
				}
			case began < 0:
				began = e.T0
			case a.Type == "reset":
				named[""] = append(named[""], e.T0)
			default:
				for _, key := range a.Keys {
					named[key] = append(named[key], e.T0)
				}
			}
		}
		j.sameAsAudit(node, live, func(d doc) bool { return d["s"] != nil }, P(65), "a live query's list differs from the node's documents")
		last := map[string]*Event{}
		compare := func(key string, now *Answer, t1 float64) {
			was := last[key]
			if was == nil || was.T0 < began || same(was.A().Doc, now.content()) {
				return
			}
			end := t1 + 10
			for range 5 {
				end = t1 + 10 + j.frozen(node, t1, end)
			}
			stopped := j.next(node, was.T0, "kill")
			within := func(t float64) bool {
				return t > was.T0 && (t < end || j.faultsUnknown() || stopped != nil && stopped.T0 < end)
			}
			j.expect(slices.ContainsFunc(named[key], within) || slices.ContainsFunc(named[""], within), P(64), "a key changed, and its watch said nothing", was, "then, by", t1, encode(now.content()))
		}
		for _, e := range j.calls {
			if key := keyOf(e); e.Node == node && strings.HasPrefix(key, "mix/") && e.read() && e.Who != "after" {
				compare(key, e.A(), e.T1)
				last[key] = e
			}
		}
		for key := range last {
			compare(key, j.audits[1].docs[node][key], j.audits[1].at)
		}
	}
}
