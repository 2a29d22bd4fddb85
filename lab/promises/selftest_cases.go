package main

import (
	"slices"
	"strings"
)

// inAudit alters one list of every page of one audit, alike at all nodes. A row for which alter returns false is dropped.
func (p *planter) inAudit(audit, path, list string, alter func(row doc) bool) bool {
	return p.change(true, got(audit, path), func(_ *Event, a doc) {
		rows, _ := a[list].([]any)
		a[list] = slices.DeleteFunc(rows, func(row any) bool { return !alter(row.(doc)) })
	})
}

func refuse(status int, code string) func(*Event, doc) {
	return func(e *Event, a doc) { clear(a); e.Status, a["code"] = status, code }
}

func callFresh(e *Event, a doc) {
	a["stale"], e.View = false, strings.Replace(e.View, "true", "false", 1)
}

// settledKey returns a key, of which one entry was settled in some way after the second audit.
func (p *planter) settledKey(how string, wanted func(entry *Answer) bool) string {
	for _, key := range union(p.audits[2].entries[0], nil) {
		if slices.ContainsFunc(p.audits[2].entries[0][key], func(e *Answer) bool { return p.settled[e.ID] == how && wanted(e) }) {
			return key
		}
	}
	return ""
}

// subtlerFlaws have a place in most records, as flaws have.
var subtlerFlaws = []flaw{
	{4, "an increment overtakes the one before it", func(p *planter) bool {
		return p.change(true, both(got("sum", "/v1/docs/"), func(e *Event) bool { return e.Node != 0 && number(e.A().Doc["d0-0"]) > 0 }),
			func(_ *Event, a doc) { addTo(a["doc"], "d0-0", -1); addTo(a["doc"], "all", -1) })
	}},
	{5, "a key that nobody wrote", func(p *planter) bool {
		key := p.someKey("duel/", always)
		return p.atRest(key, "docs", func(row doc) bool { row["key"] = key + "!"; return true })
	}},
	{6, "a write that raced nothing is quarantined for a moment", func(p *planter) bool {
		return p.once(got("peek", "/v1/docs/"), func(_ *Event, a doc) { a["quarantined"] = []string{"e"} })
	}},
	{13, "a minority compacts", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool {
			return !p.hearsMajority(e.Node, e.T0-1, e.T1) && p.born[e.epoch()+1].T1 > e.T1+1
		}), func(e *Event, a doc) {
			e.Method, e.Path, a["epoch"] = "POST", "/v1/epochs", p.born[e.epoch()+1].A().Epoch
		})
	}},
	{16, "a sound write gets a 400", func(p *planter) bool {
		return p.once(func(e *Event) bool { return e.Who == "duel" && e.Status == 412 }, refuse(400, "bad_request"))
	}},
	{17, "a sound read gets a 400", func(p *planter) bool { return p.once(got("peek", "/v1/docs/"), refuse(400, "bad_request")) }},
	{19, "a node is not current, and yet not stale", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/status"), func(e *Event) bool { return !e.stale() }), func(_ *Event, a doc) { a["state"] = "rejoining" })
	}},
	{20, "a write is final in an epoch older than itself", func(p *planter) bool {
		return p.change(true, got("peek", "/v1/docs/"), func(_ *Event, a doc) { a["final"] = true })
	}},
	{25, "a node does not tell its client of a beaten value", func(p *planter) bool {
		return p.change(true, got("fields", "/v1/docs/"), func(_ *Event, a doc) { a["conflicts"], a["quarantined"] = nil, nil })
	}},
	{34, "a compaction drops a write", func(p *planter) bool { return p.inAudit("audit 2", "/v1/docs?prefix=log/", "docs", drop) }},
	{36, "the earlier of two values shows", func(p *planter) bool {
		return p.change(true, both(got("fields", "/v1/docs/"), func(e *Event) bool { return e.A().Conflicts["/s"] != nil }), func(_ *Event, a doc) {
			beaten := a["conflicts"].(doc)["/s"].([]any)[0].(doc)
			beaten["value"], a["doc"].(doc)["s"] = a["doc"].(doc)["s"], beaten["value"]
		})
	}},
	{38, "a set takes an increment that it had not seen", func(p *planter) bool {
		return p.someMove("counters", func(h *history, m *move, rest values) bool {
			return m.increments() && rest[m.value] && h.some(func(k *move) bool { return !k.increments() && rest[k.value] }) &&
				!h.some(func(k *move) bool { return !k.increments() && h.mayHaveSeen(k.write, m.write) }) &&
				p.atRest(h.key, "docs", func(row doc) bool { addTo(row["doc"], "n", -place(m)); return true })
		})
	}},
	{41, "an orphan is listed for a moment, though no disk was lost", func(p *planter) bool {
		return p.change(true, both(got("lives", "/v1/quarantine"), func(e *Event) bool { return len(e.A().Entries) > 0 }),
			func(_ *Event, a doc) { a["entries"].([]any)[0].(doc)["reason"] = "orphaned" })
	}},
	{42, "a superseded value cannot be found from another node", func(p *planter) bool {
		return p.inAudit("audit 2", "/v1/quarantine?reason=superseded&node=", "entries", drop)
	}},
	{39, "a conditional delete that lost is not listed", func(p *planter) bool {
		found := false
		for _, audit := range []string{"audit 1", "audit 2", "audit 3"} {
			p.inAudit(audit, "/v1/quarantine?prefix=", "entries", func(entry doc) bool {
				values, _ := entry["doc"].(doc)
				bare := entry["deletes"] == true && len(values) == 0
				found = found || bare
				return !bare
			})
		}
		return found
	}},
	{54, "an entry that is retried at two nodes lands twice", func(p *planter) bool {
		var n int64
		key := p.settledKey("retry", func(e *Answer) bool {
			n = number(e.Doc["n"])
			return n > 0 && n>>setShift == 0 && p.audits[3].docs[0][e.Key] != nil
		})
		return key != "" && p.inAudit("audit 3", "/v1/docs?prefix=mix/", "docs", func(row doc) bool {
			if row["key"] == key {
				addTo(row["doc"], "n", n)
			}
			return true
		})
	}},
	{55, "a discard takes more than its entry", func(p *planter) bool {
		key := p.settledKey("discard", func(e *Answer) bool { return len(entriesOf(p.audits[3].entries[0][e.Key])) > 0 })
		return key != "" && p.inAudit("audit 3", "/v1/quarantine?prefix=", "entries", func(entry doc) bool { return entry["key"] != key })
	}},
	{60, "a page is out of order", func(p *planter) bool {
		return p.once(got("bank", "/v1/docs?"), func(_ *Event, a doc) { slices.Reverse(a["docs"].([]any)) })
	}},
}

// diskFlaws have a place in the records of the scenario mishaps.
var diskFlaws = []flaw{
	unmet(31),
	{19, "a node that restarts out of reach calls a read fresh", func(p *planter) bool {
		return p.once(both(got("peek", "/v1/docs/"), p.aloneSinceStart), callFresh)
	}},
	{19, "an old disk calls a read fresh, in an epoch that its node had left", func(p *planter) bool {
		var left int
		return p.once(both(got("peek", "/v1/docs/"), func(e *Event) bool {
			old := p.previous(e.Node, e.T0, "wipe", "restore")
			if old == nil || old.Who != "restore" || e.stale() {
				return false
			}
			left = p.clockBefore(e.Node, -1, old.T0).epoch() - 1
			return p.born[left+1].T1 > e.T0-30
		}), func(e *Event, a doc) { a["epoch"] = p.born[left].A().Epoch })
	}},
	{29, "an empty disk that is alone takes a write", func(p *planter) bool {
		return p.once(func(e *Event) bool {
			return e.A().Code == "joining" && e.Method == "PUT" && p.aloneSinceStart(e) && p.previous(e.Node, e.T0, "wipe", "restore").Who == "wipe"
		}, func(e *Event, a doc) { clear(a); e.Status = 200 })
	}},
	{36, "the list of conflicts has a document with none", func(p *planter) bool {
		return p.change(true, got("audit 1", "/v1/conflicts"), func(_ *Event, a doc) {
			a["docs"] = []any{doc{"key": "sum/0", "conflicts": doc{"/all": []any{doc{"value": 1}}}}}
		})
	}},
	{78, "a write that is on its way counts as shared", func(p *planter) bool {
		return p.change(true, both(got("metrics", "/metrics"), func(e *Event) bool { return p.hearsMajority(e.Node, e.T0, e.T0) }), func(_ *Event, a doc) { a["OnlyHere"] = 0 })
	}},
}
