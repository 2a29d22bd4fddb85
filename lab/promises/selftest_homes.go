package main

import (
	"slices"
)

// inZone alters the answer to the first write that is wanted, among those that were sent once and made far from any loss.
func (p *planter) inZone(wanted func(z *zoneRecord, w *zoneWrite) bool, alter func(e *Event, answer doc)) bool {
	z := p.readZones()
	return p.once(func(e *Event) bool {
		w := z.byOp[e.Op]
		return w != nil && e == w.answer && len(w.attempts) == 1 && len(w.repeats) == 0 && !z.forgets(w.zone, e.T0-1, e.T1+4) && wanted(z, w)
	}, alter)
}

// seenGrant says whether a write took a free key, and a read showed that.
func seenGrant(z *zoneRecord, w *zoneWrite) bool {
	return w.answer.ok() && w.edits[0].IfAbsent && slices.ContainsFunc(z.reads, func(e *Event) bool { return z.byToken[craneOf(e.A().Doc).holder] == w })
}

// beaten says whether a write lost a race for one version.
func beaten(z *zoneRecord, w *zoneWrite) bool {
	return w.answer.Status == 412 && w.edits[0].IfMatch != "" && slices.ContainsFunc(z.writes, func(rival *zoneWrite) bool {
		return rival.answer != nil && rival.answer.ok() && rival.edits[0].Key == w.edits[0].Key && rival.edits[0].IfMatch == w.edits[0].IfMatch
	})
}

// zoneFlaws have a place only in the records of the scenarios with homes.
var zoneFlaws = []flaw{
	unmet(88), unmet(89), unmet(90), unmet(91),
	{85, "a key is granted twice", func(p *planter) bool {
		return p.inZone(beaten, func(e *Event, a doc) { e.Status, a["final"] = 200, true })
	}},
	{85, "a write that the home refused takes effect", func(p *planter) bool {
		return p.inZone(seenGrant, func(e *Event, _ doc) { e.Status = 412 })
	}},
	{85, "a read at the home is out of date", func(p *planter) bool {
		first := map[string]*Event{}
		return p.once(func(e *Event) bool {
			if param(e, "at") != "home" || e.Status != 200 {
				return false
			}
			if first[e.Path] == nil {
				first[e.Path] = e
			}
			return first[e.Path].T1 < e.T0 && !same(first[e.Path].A().Doc, e.A().Doc)
		}, func(e *Event, a doc) { a["doc"] = first[e.Path].A().Doc })
	}},
	{86, "a repeat is granted afresh", func(p *planter) bool {
		z := p.readZones()
		return p.once(func(e *Event) bool {
			return e.ok() && e.Kind == "zone" && slices.ContainsFunc(z.writes, func(w *zoneWrite) bool { return slices.Contains(w.repeats, e) && !z.forgets(w.zone, w.began(), e.T1) })
		}, func(_ *Event, a doc) { a["change"] = "0000000000000000-1" })
	}},
	{87, "a write takes effect after a 503", func(p *planter) bool {
		return p.inZone(seenGrant, func(e *Event, a doc) { clear(a); e.Status, a["code"] = 503, "home_unreachable" })
	}},
	{87, "a grant is not final", func(p *planter) bool { return p.inZone(seenGrant, func(_ *Event, a doc) { a["final"] = false }) }},
}
