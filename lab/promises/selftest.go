package main

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// A flaw is one wrong answer, planted in a real record. The judge must then report more breaches of that promise than it did before.
type flaw struct {
	promise int
	about   string
	plant   func(p *planter) bool // false if this record has no place for it
}

type planter struct {
	*judge // of the record as it was
	events []*Event
}

// change alters the first event that it is willing to, or every one. It gets a copy of the event, and its answer as plain JSON.
func (p *planter) change(every bool, wanted func(e *Event) bool, alter func(e *Event, answer doc)) (found bool) {
	for i, e := range p.events {
		if e.T0 > p.marks["load"].T0+3 && wanted(e) {
			flawed, answer := *e, doc{}
			_ = decode(e.Answer, &answer)
			alter(&flawed, answer)
			flawed.Answer, flawed.parsed = []byte(encode(answer)), nil
			if p.events[i], found = &flawed, true; !every {
				break
			}
		}
	}
	return found
}

func (p *planter) once(wanted func(e *Event) bool, alter func(e *Event, answer doc)) bool {
	return p.change(false, wanted, alter)
}

// atRest alters a key's row or entries alike in every audit of every node, so that the nodes still agree. A row for which alter returns false is dropped.
func (p *planter) atRest(key, list string, alter func(row doc) bool) bool {
	has := func(row *Answer) bool { return row.Key == key }
	return p.change(true, func(e *Event) bool {
		return strings.HasPrefix(e.Who, "audit") && (list == "docs" && slices.ContainsFunc(e.A().Docs, has) || list == "entries" && slices.ContainsFunc(e.A().Entries, has))
	}, func(_ *Event, a doc) {
		a[list] = slices.DeleteFunc(a[list].([]any), func(row any) bool { return row.(doc)["key"] == key && !alter(row.(doc)) })
	})
}

// someMove tries plant on the moves of a profile's keys, until it succeeds.
func (p *planter) someMove(profile string, plant func(h *history, m *move, atRest values) bool) bool {
	for _, key := range union(p.histories, nil) {
		if h := p.histories[key]; h.profile == profile {
			for _, m := range h.moves {
				if m.owed && plant(h, m, values{}.add(p.audits[1].docs[0][key].content())) {
					return true
				}
			}
		}
	}
	return false
}

func (p *planter) someKey(prefix string, wanted func(row *Answer) bool) string {
	for _, key := range union(p.audits[1].docs[0], nil) {
		if strings.HasPrefix(key, prefix) && wanted(p.audits[1].docs[0][key]) {
			return key
		}
	}
	return ""
}

func got(who, path string) func(*Event) bool {
	return func(e *Event) bool {
		return e.Who == who && e.Method == "GET" && e.Status == 200 && strings.HasPrefix(e.Path, path)
	}
}

func both(a, b func(*Event) bool) func(*Event) bool {
	return func(e *Event) bool { return a(e) && b(e) }
}

func wrote(who string) func(*Event) bool {
	return func(e *Event) bool { return e.Who == who && e.Method != "GET" && e.A().Change != "" }
}

func flooded(status int) func(*Event) bool {
	return func(e *Event) bool { return e.Who == "flood" && e.Status == status }
}

// inLapsed alters the lapsed entries of the keys with a prefix, and drops those for which alter returns false.
func (p *planter) inLapsed(prefix string, alter func(entry doc) bool) bool {
	return p.checked[79] > 0 && p.change(true, func(e *Event) bool {
		return e.Who == "lapsed" && slices.ContainsFunc(e.A().Entries, func(entry *Answer) bool { return strings.HasPrefix(entry.Key, prefix) })
	}, func(_ *Event, a doc) {
		a["entries"] = slices.DeleteFunc(a["entries"].([]any), func(entry any) bool {
			return strings.HasPrefix(entry.(doc)["key"].(string), prefix) && !alter(entry.(doc))
		})
	})
}

func notFound(e *Event, a doc) {
	e.Status = 404
	delete(a, "doc")
	delete(a, "final")
}

func addTo(d any, field string, n int64) {
	d.(doc)[field] = json.Number(fmt.Sprint(number(d.(doc)[field]) + n))
}

func drop(doc) bool       { return false }
func always(*Answer) bool { return true }

func place(m *move) int64 { return number(m.Doc["n"]) }

var flaws = []flaw{
	{1, "a write is missing everywhere", func(p *planter) bool { return p.atRest(p.someKey("log/", always), "docs", drop) }},
	{1, "a field that raced nothing is missing everywhere", func(p *planter) bool {
		return p.someMove("fields", func(h *history, m *move, rest values) bool {
			return rest[m.value] && m.path == "/"+m.value+"/" && !h.some(func(k *move) bool { return k.replaces(m) }) &&
				p.atRest(h.key, "docs", func(row doc) bool { delete(row["doc"].(doc), m.value); return true })
		})
	}},
	{1, "an edit that raced a delete is not quarantined", func(p *planter) bool {
		return p.someMove("lives", func(h *history, m *move, _ values) bool {
			return entriesOf(p.audits[1].entries[0][h.key])[m.value] && !h.mayBeGone(m, 1e9, func(*move) bool { return true }) && p.atRest(h.key, "entries", drop)
		})
	}},
	{1, "a value that an epoch had shown loses a race, and is in no list", func(p *planter) bool {
		return p.someMove("fields", func(h *history, m *move, rest values) bool {
			return h.beaten(p.audits[1])[m.value] && !rest[m.value] && !h.mayBeGone(m, 1e9, func(*move) bool { return true }) &&
				h.some(func(k *move) bool { return k.overlaps(m) && k.t0 > m.T1 && h.epochWithout(m.write, k.write, 1e9) }) &&
				p.atRest(h.key, "entries", drop) && p.atRest(h.key, "docs", func(row doc) bool { delete(row, "conflicts"); return true })
		})
	}},
	{4, "an increment counts twice everywhere", func(p *planter) bool {
		return p.atRest("sum/0", "docs", func(row doc) bool { addTo(row["doc"], "all", 1); return true })
	}},
	{4, "an increment that raced a set counts twice in one read", func(p *planter) bool {
		return p.once(both(got("counters", "/v1/docs/"), func(e *Event) bool { return number(e.A().Doc["n"])&3 == 1 }), func(_ *Event, a doc) { addTo(a["doc"], "n", 1) })
	}},
	{5, "a value that nobody wrote", func(p *planter) bool {
		return p.once(got("lives", "/v1/docs/"), func(_ *Event, a doc) { a["doc"].(doc)["s"] = "t0" })
	}},
	{10, "an epoch with two hashes", func(p *planter) bool {
		return p.once(got("own", "/v1/docs/"), func(_ *Event, a doc) { a["epoch"].(doc)["hash"] = "beef" })
	}},
	{12, "an epoch goes back", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool { return e.epoch() > 2 && e.T0 > p.born[3].T1+1 && e.Node == p.born[3].Node }), func(_ *Event, a doc) { a["epoch"] = p.born[2].A().Epoch })
	}},
	{14, "the healed swarm cannot compact", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Who == "last compaction" }, func(e *Event, a doc) { e.Status = 503 })
	}},
	{16, "a running node refuses a write", func(p *planter) bool {
		return p.once(wrote("log"), func(e *Event, a doc) { clear(a); e.Status, a["code"] = 503, "unavailable" })
	}},
	{17, "a sound node says that it is repairing", func(p *planter) bool {
		return p.once(got("peek", "/v1/docs/"), func(e *Event, a doc) { clear(a); e.Status, a["code"] = 503, "repairing" })
	}},
	{18, "an answer's headers name another view", func(p *planter) bool {
		return p.once(got("own", "/v1/docs/"), func(e *Event, _ doc) { e.View = "" })
	}},
	{19, "an answer from an epoch that ended long ago is not stale", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool { return e.T0 > p.born[2].T1+31 && !e.stale() }), func(_ *Event, a doc) { a["epoch"] = p.born[1].A().Epoch })
	}},
	{20, "a view lacks a key that its epoch holds", func(p *planter) bool {
		seen := map[string]int{}
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool {
			if e.A().Final && seen[e.A().Key] == 0 {
				seen[e.A().Key] = e.epoch()
				return false
			}
			return e.A().Final && e.epoch() >= seen[e.A().Key]
		}), notFound)
	}},
	{21, "a write stalls", func(p *planter) bool {
		return p.once(both(wrote("log"), func(e *Event) bool { return !strings.Contains(e.Path, "copies") && p.frozen(e.Node, e.T0, e.T1+3) == 0 }), func(e *Event, _ doc) { e.T1 += 3 })
	}},
	{24, "a node crashes", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Kind == "mark" && e.Who == "quiet" }, func(e *Event, _ doc) { e.Kind, e.Who = "fault", "crash" })
	}},
	{25, "a client's own document is missing", func(p *planter) bool {
		return p.once(both(got("own", "/v1/docs/"), func(e *Event) bool { return !strings.Contains(e.Path, ".twice/") }), notFound)
	}},
	{26, "a claim does not show in the next read", func(p *planter) bool {
		return p.someMove("claims", func(h *history, m *move, _ values) bool {
			return m.path == "/s/" && m.value != "" && m.certain && m.pre.Status == 200 && p.once(func(e *Event) bool {
				return e.Op == m.Event.Op && keyOf(e) != "" && e.T0 > m.T1 && len(e.A().Quarantined) == 0 && h.still(m.pre, e, h.related)
			}, func(_ *Event, a doc) { a["doc"] = m.pre.A().Doc })
		})
	}},
	{26, "a claim on a lock does not show in the next read", func(p *planter) bool {
		return p.once(both(got("lock", "/v1/docs/"), func(e *Event) bool { return len(e.A().Quarantined) == 0 }), notFound)
	}},
	{28, "Tideline-After is ignored", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool { return e.Head != nil }), notFound)
	}},
	{31, "convergence is slow", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Who == "converged" }, func(e *Event, _ doc) { e.Value = 90 })
	}},
	{32, "one node differs at rest", func(p *planter) bool {
		return p.once(both(got("audit 1", "/v1/docs?prefix=mix/"), func(e *Event) bool { return e.Node == 1 && e.T0 > p.audits[1].at && len(e.A().Docs) > 0 }), func(_ *Event, a doc) { a["docs"] = a["docs"].([]any)[1:] })
	}},
	{37, "a replaced value comes back", func(p *planter) bool {
		return p.someMove("fields", func(h *history, m *move, rest values) bool {
			return m.path == "/s/" && m.value != "" && h.some(func(k *move) bool { return k.replaces(m) && h.surelySaw(k, m) }) &&
				p.atRest(h.key, "docs", func(row doc) bool { row["doc"].(doc)["s"] = m.value; return true })
		})
	}},
	{38, "a counter keeps an increment that its set had seen", func(p *planter) bool {
		return p.someMove("counters", func(h *history, m *move, rest values) bool {
			return m.increments() && h.some(func(k *move) bool { return rest[k.value] && k.replaces(m) && h.surelySaw(k, m) }) &&
				p.atRest(h.key, "docs", func(row doc) bool { addTo(row["doc"], "n", place(m)); return true })
		})
	}},
	{39, "an edit outlives the delete that it raced", func(p *planter) bool {
		return p.someMove("lives", func(h *history, m *move, rest values) bool {
			return len(rest) > 0 && m.value != "" && h.firstLife(m) && h.some(func(k *move) bool { return k.ends() && h.firstLife(k) }) &&
				p.atRest(h.key, "docs", func(row doc) bool { row["doc"].(doc)[m.value] = m.value; return true })
		})
	}},
	{40, "an entry holds what the delete had seen", func(p *planter) bool {
		return p.someMove("lives", func(h *history, m *move, _ values) bool {
			return m.value != "" && h.some(func(k *move) bool { return k.ends() && h.surelySaw(k, m) }) &&
				p.atRest(h.key, "entries", func(row doc) bool { row["doc"].(doc)[m.value] = m.value; return true })
		})
	}},
	{46, "a false condition is granted", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Who == "duel" && e.Status == 412 }, func(e *Event, _ doc) { e.Status = 200 })
	}},
	{47, "a lost claim is not quarantined", func(p *planter) bool {
		return p.atRest(p.someKey("lock/", func(row *Answer) bool { return len(row.Quarantined) > 0 }), "entries", drop)
	}},
	{48, "a final claim is undone", func(p *planter) bool {
		for _, e := range p.calls {
			for _, row := range rows(e) {
				if e.Who == "lock" && row.Final && chain(row.Doc) != nil {
					return p.atRest(row.Key, "docs", func(row doc) bool { row["doc"] = doc{"chain": []any{}}; return true })
				}
			}
		}
		return false
	}},
	{49, "a page has half of a batch", func(p *planter) bool {
		return p.once(got("bank", "/v1/docs?"), func(_ *Event, a doc) { addTo(a["docs"].([]any)[0].(doc)["doc"], "n", 7) })
	}},
	{50, "a batch's claims stand without its plain edit", func(p *planter) bool {
		return p.atRest(p.someKey("lock/", func(row *Answer) bool { return strings.Contains(row.Key, "/nt") }), "docs", drop)
	}},
	{54, "a retry writes nothing", func(p *planter) bool {
		return p.change(true, got("audit 3", "/v1/docs?prefix=mix/"), func(_ *Event, a doc) { a["docs"] = []any{} })
	}},
	{56, "a resent write is taken afresh", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.ok() && slices.Index(p.resends, e)%2 == 1 }, func(_ *Event, a doc) { a["change"] = "0-1" })
	}},
	{58, "a document shows after its deadline", func(p *planter) bool {
		return p.once(got("lease", "/v1/docs/"), func(_ *Event, a doc) { a["expires"] = "2001-01-01T00:00:00Z" })
	}},
	{61, "a query misses a document", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Path == "/v1/query" && len(e.A().Docs) > 0 }, func(_ *Event, a doc) { a["docs"] = a["docs"].([]any)[1:] })
	}},
	{62, "the feed misses a page", func(p *planter) bool {
		return p.once(both(got("feed", "/v1/changes"), func(e *Event) bool { return len(e.A().Changes) > 50 }), func(_ *Event, a doc) { a["changes"] = []any{} })
	}},
	{63, "a cursor is refused", func(p *planter) bool {
		return p.once(both(got("feed", "/v1/changes"), func(e *Event) bool { return param(e, "since") != "" }), func(e *Event, _ doc) { e.Status = 410 })
	}},
	{64, "a watch drops its last events", func(p *planter) bool {
		return p.change(true, func(e *Event) bool { return e.Who == "watch" && e.T0 > p.marks["quiet"].T0-2 }, func(_ *Event, a doc) { a["type"], a["keys"] = "view", nil })
	}},
	{70, "a Redis client sees half of a transaction", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Method == "LOOK" && e.Err == "" }, func(e *Event, _ doc) { e.Note = "7 -6 " + strings.Fields(e.Note)[2] })
	}},
	{70, "a Redis client's hash has a field too many", func(p *planter) bool {
		return p.change(true, func(e *Event) bool { return e.Method == "HASH" }, func(e *Event, _ doc) { e.Note += " f9 t0" })
	}},
	{70, "a Redis client's writes are lost", func(p *planter) bool { return p.atRest("redis/d0-0", "docs", drop) }},
	{79, "leases that ran out are not listed", func(p *planter) bool { return p.inLapsed("lease/", drop) }},
	{79, "shared documents that expired are not listed", func(p *planter) bool { return p.inLapsed("mix/", drop) }},
	{5, "a lapsed value that nobody wrote", func(p *planter) bool {
		return p.inLapsed("mix/", func(entry doc) bool { entry["doc"] = doc{"s": "t0"}; return true })
	}},
	{80, "a value lapses with no deadline", func(p *planter) bool {
		return p.inLapsed("mix/", func(entry doc) bool { entry["key"] = p.someKey("mix/fields/", always); return true })
	}},
	{80, "a lapsed value is in the quarantine", func(p *planter) bool {
		return p.atRest(p.someKey("mix/", func(row *Answer) bool { return len(row.Quarantined) > 0 }), "entries", func(entry doc) bool { entry["reason"] = "lapsed"; return true })
	}},
	{84, "a node refuses a write within its capacity", func(p *planter) bool {
		return p.once(wrote("log"), func(e *Event, a doc) { clear(a); e.Status, e.RetryAfter, a["code"] = 503, "1", "unavailable" })
	}},
}

// unmet plants a wrong outcome for a drill's first demand that bears on a promise.
func unmet(promise int) flaw {
	return flaw{promise, "a drill gets the wrong answer", func(p *planter) bool {
		return p.once(func(e *Event) bool {
			return e.Demand != nil && slices.Contains(e.Demand.Promises, promise) && e.Demand.metBy(e.Note)
		}, func(e *Event, _ doc) { e.Note = "500 {}" })
	}}
}

// rarerFlaws have a place only in the records of some scenarios.
var rarerFlaws = []flaw{
	unmet(15), unmet(68), unmet(72), unmet(74), unmet(76), unmet(77), unmet(80), unmet(81), unmet(82), unmet(83),
	unmet(95), unmet(96), unmet(97), unmet(98), unmet(99), unmet(100), unmet(101), unmet(102), unmet(103), unmet(104),
	{93, "a leaf loses a write", func(p *planter) bool {
		writes := p.writesBy("log")
		i := slices.IndexFunc(writes, func(w *write) bool { return w.owed && p.isLeaf(w.Node) })
		return i >= 0 && p.atRest(writes[i].edits[0].Key, "docs", drop)
	}},
	{94, "a leaf says that an old answer is of this moment", func(p *planter) bool {
		return p.change(true, func(e *Event) bool { return e.AsOf != "" }, func(e *Event, _ doc) {
			e.AsOf = time.UnixMilli(int64((p.wall + e.T0) * 1e3)).Format(time.RFC3339Nano)
		})
	}},
	{94, "a leaf calls an old answer fresh", func(p *planter) bool {
		return p.change(true, func(e *Event) bool { return e.AsOf != "" }, func(e *Event, _ doc) { e.AsOf = "2020-01-01T00:00:00Z" })
	}},
	{84, "an overloaded node makes a write that it refused", func(p *planter) bool {
		return p.once(flooded(200), func(e *Event, a doc) { clear(a); e.Status, e.RetryAfter, a["code"] = 503, "1", "unavailable" })
	}},
	{84, "an overloaded node loses a write that it acknowledged", func(p *planter) bool { return p.atRest(p.someKey("flood/", always), "docs", drop) }},
	{84, "an overloaded node does not say when to try again", func(p *planter) bool {
		return p.once(flooded(503), func(e *Event, _ doc) { e.RetryAfter = "" })
	}},
	{84, "an overloaded node refuses slowly", func(p *planter) bool {
		return p.change(true, flooded(503), func(e *Event, _ doc) { e.T1 += 20 })
	}},
	{44, "a change that waits holds back other documents", func(p *planter) bool {
		return p.checked[44] > 0 && p.change(true, got("peek", "/v1/docs/"), notFound)
	}},
	{75, "an upgrade loses a write", func(p *planter) bool {
		writes := p.writesBy("log")
		i := slices.IndexFunc(writes, func(w *write) bool { return w.owed && slices.Contains(p.outlived(w), 75) })
		return i >= 0 && p.atRest(writes[i].edits[0].Key, "docs", drop)
	}},
	{30, "an old disk that has caught up denies its depot's write", func(p *planter) bool {
		return p.change(true, both(got("peek", "/v1/docs/log/"), func(e *Event) bool { return e.T0 > p.foundOld(e) && p.previous(e.Node, e.T0, "restore") != nil }), notFound)
	}},
	{17, "an old disk joins a second time", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool { return p.onPlainCopy(e.Node, e.T0) && e.T0 > p.foundOld(e)+10 && !e.stale() }),
			func(e *Event, a doc) { clear(a); e.Status, a["code"] = 503, "joining" })
	}},
	{43, "superseded values go with one disk", func(p *planter) bool {
		return p.checked[43] > 0 && !slices.ContainsFunc(p.faults, func(f *Event) bool { return f.Who == "together" }) &&
			p.change(true, func(e *Event) bool { return param(e, "reason") != "" }, func(_ *Event, a doc) { a["entries"] = nil })
	}},
	{45, "a wrong clock raises no alarm", func(p *planter) bool {
		return p.change(true, got("alarms", "/v1/status"), func(_ *Event, a doc) { a["alarms"] = nil })
	}},
	{69, "a failing disk stops reads", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool { return p.diskFailing(e.Node, e.T0, e.T1) }),
			func(e *Event, a doc) { clear(a); e.Status, a["code"] = 503, "disk_failed" })
	}},
	{78, "unshared writes are not counted", func(p *planter) bool {
		return p.change(true, got("metrics", "/metrics"), func(_ *Event, a doc) { a["OnlyHere"] = 1 })
	}},
}

// The outcomes of planting a flaw.
const (
	caught  = "caught"
	missed  = "MISSED"
	noPlace = "no place"
)

// tryFlaws plants each flaw in a copy of a record that has been judged, and judges the copies side by side.
func tryFlaws(sound *judge, flaws []flaw) []string {
	count := func(j *judge, promise int) (n int) {
		for _, b := range j.breaches {
			if slices.Contains(b.promises, promise) {
				n++
			}
		}
		return n
	}
	outcomes, turns := make([]string, len(flaws)), make(chan bool, min(8, runtime.GOMAXPROCS(0)))
	var judges sync.WaitGroup
	for i, f := range flaws {
		p := &planter{sound, slices.Clone(sound.events)}
		if outcomes[i] = noPlace; !f.plant(p) { // not side by side, since it fills the sound judge's caches
			continue
		}
		turns <- true
		judges.Go(func() {
			if outcomes[i] = missed; count(newJudge(p.events).judge(), f.promise) > count(sound, f.promise) {
				outcomes[i] = caught
			}
			<-turns
		})
	}
	judges.Wait()
	return outcomes
}

func plantFlaws(events []*Event) bool {
	all, total := slices.Concat(flaws, subtlerFlaws, diskFlaws, rarerFlaws, zoneFlaws), map[string]int{}
	for i, outcome := range tryFlaws(newJudge(events).judge(), all) {
		fmt.Printf("%-9s P%-3d %s\n", outcome, all[i].promise, all[i].about)
		total[outcome]++
	}
	fmt.Printf("of %d flaws, %d were caught, %d were missed, and %d had no place in this record\n", len(all), total[caught], total[missed], total[noPlace])
	return total[missed] == 0 && total[caught] >= len(flaws)*3/4
}
