package main

import (
	"math/big"
	"slices"
	"strings"
)

// A zoneWrite is one write to a zone's contested keys, with every attempt at it.
type zoneWrite struct {
	zone      int
	edits     []edit
	attempts  []*Event   // up to the answer
	answer    *Event     // the first that the home decided, or nil
	repeats   []*Event   // after the answer
	previous  *zoneWrite // its writer's grant before it, in its zone
	sightings []*Event   // the local reads that showed it
}

func (w *zoneWrite) began() float64 { return w.attempts[0].T0 }

func (w *zoneWrite) writer() string {
	writer, _ := splitChange(w.answer.A().Change)
	return writer
}

// zoneRecord is what a record says of the zones.
type zoneRecord struct {
	*judge
	writes  []*zoneWrite
	byOp    map[int]*zoneWrite
	byToken map[string]*zoneWrite
	reads   []*Event
	content map[string]crane // by key and version
	losses  [zones][]loss
}

func (j *judge) readZones() *zoneRecord {
	z := &zoneRecord{judge: j, byOp: map[int]*zoneWrite{}, byToken: map[string]*zoneWrite{}, content: map[string]crane{}}
	byKey := map[string]*zoneWrite{}
	for _, e := range j.events {
		if e.Kind != "zone" || e.Who != "grant" {
			continue
		}
		if e.Method == "GET" {
			if e.Status == 200 || e.Status == 404 {
				z.reads, z.content[keyOf(e)+e.A().Version] = append(z.reads, e), craneOf(e.A().Doc)
			}
			continue
		}
		w := byKey[e.Head["Idempotency-Key"]]
		if w == nil {
			w = &zoneWrite{edits: editsOf(e)}
			w.zone, _ = placeOf(w.edits[0].Key)
			byKey[e.Head["Idempotency-Key"]], z.byOp[e.Op], z.writes = w, w, append(z.writes, w)
			for _, edit := range w.edits {
				if token := craneOf(edit.Doc).holder; token != "" {
					z.byToken[token] = w
				}
			}
		}
		if w.answer != nil {
			w.repeats = append(w.repeats, e)
		} else if w.attempts = append(w.attempts, e); decided(e) {
			w.answer = e
		}
	}
	for _, f := range j.faults {
		if f.Who == "home lost" || f.Who == "home deposed" {
			zone := nodeNamed(f.Note)
			z.losses[zone] = append(z.losses[zone], j.lossAt(f))
		}
	}
	return z
}

// A loss is the end of a home's disk, or a take-over. Nothing else may undo a grant, or make a home forget an Idempotency-Key.
type loss struct {
	*Event
	opening, opened float64 // the next term began between these times
	settled         float64 // by when the old home had stopped, and the next term had begun
}

func (j *judge) lossAt(f *Event) loss {
	l := loss{Event: f}
	l.settled = j.faults[slices.IndexFunc(j.faults, func(s *Event) bool { return s.Who == "home settled" && s.Note == f.Note && s.T0 > f.T0 })].T0
	for _, e := range j.calls {
		if path, _, _ := strings.Cut(e.Path, "?"); path == "/v1/homes/"+f.Note && e.T0 > f.T0 && e.T0 < l.settled {
			l.opening, l.opened = e.T0, e.T1
		}
	}
	return l
}

// forgets says whether a zone may have lost its Idempotency-Keys between two times.
func (z *zoneRecord) forgets(zone int, t0, t1 float64) bool {
	return slices.ContainsFunc(z.losses[zone], func(l loss) bool { return t0 < l.settled && t1 > l.T0 })
}

func (j *judge) judgeHomes() {
	z := j.readZones()
	if len(z.writes) == 0 {
		return
	}
	for _, w := range z.writes {
		for _, e := range slices.Concat(w.attempts, w.repeats) {
			z.judgeAnswer(e)
		}
		for _, e := range w.repeats {
			if decided(e) && !z.forgets(w.zone, w.began(), e.T1) {
				j.expect(e.ok() == w.answer.ok() && ownChange(e.A().Change) == ownChange(w.answer.A().Change), P(86), "a repeat got another answer from the home", w.answer, e)
			}
		}
	}
	for _, e := range z.reads {
		z.judgeRead(e)
	}
	for zone := range zones {
		z.judgeOrder(zone)
	}
}

func (z *zoneRecord) judgeAnswer(e *Event) {
	code := e.A().Code
	switch {
	case e.Status == 0 || e.Status == 412:
	case e.ok():
		z.expect(e.A().Final, P(87), "a grant is not final", e)
	case code == "joining" && e.Disk > 0, code == "removed" && z.removed(e.Node, e.T0, e.T1):
	case e.Status == 503 && z.previous(e.Node, e.T1, "start", "kill").Who == "kill":
	default:
		z.expect(e.Status == 503 && (code == "home_unreachable" || code == "home_closed") || e.Status == 504 && code == "outcome_unknown",
			P(87), "a write to a zone got an answer that the contract does not have: "+code, e)
	}
}

// judgeRead holds a read at any node to the grants. It may lag, but not behind a grant that its node has answered with a 200.
func (z *zoneRecord) judgeRead(e *Event) {
	shown := craneOf(e.A().Doc)
	source := z.byToken[shown.holder]
	if shown.holder != "" {
		z.expect(source != nil && source.began() < e.T1 && (source.answer != nil && source.answer.ok() || len(z.doubts(source))+len(z.regrants(source)) > 0),
			P(87, 5), "a zone shows a write that was refused, or never made", e)
	}
	if source != nil && param(e, "at") == "" {
		source.sightings = append(source.sightings, e)
	}
	w := z.byOp[e.Op]
	if w == nil || w.answer == nil || w.answer.Status != 200 || e.T0 < w.answer.T1 || e.Disk != w.answer.Disk || z.forgets(w.zone, w.began(), e.T1) {
		return
	}
	if mine := w.edits[0]; mine.Op != "increment" && source != nil && source != w {
		older := source.answer != nil && source.answer.T1 < w.began() && len(z.doubts(source))+len(z.regrants(source)) == 0 || shown == z.content[mine.Key+mine.IfMatch]
		z.expect(!older, P(87, 26), "a node does not show a grant that it answered with a 200", w.answer, e)
	}
}

// isLateGrant says whether an entry is in a zone that was taken over, and is the deposed home's.
func (j *judge) isLateGrant(entry *Answer) bool {
	return slices.ContainsFunc(j.faults, func(f *Event) bool {
		return f.Who == "home deposed" && strings.HasPrefix(entry.Key, zonePrefix(nodeNamed(f.Note))) &&
			(f.Node == nodeNamed(entry.Node) || entry.Reason == "recovered" && j.restatesLateGrants(j.lossAt(f), entry))
	})
}

// restatesLateGrants judges what a successor lists as recovered. With no values it needs a late delete or put.
// With some it needs a late grant that wrote its holder, or a late increment, and then a holder that somebody wrote to that key,
// and a count that is a sum of its increments.
func (j *judge) restatesLateGrants(l loss, entry *Answer) bool {
	listed := craneOf(entry.Doc)
	isWritten, isLate := listed.holder == "", false
	amounts := map[int64]bool{} // each is its request's own
	for _, e := range j.events {
		if e.Kind != "zone" || e.Method == "GET" || !e.ok() && !inDoubt(e) {
			continue
		}
		// The home can have granted it while it was being deposed, or in the second before.
		late := (e.T0 < l.T0 || e.Node == l.Node && e.T0 < l.settled) && e.T1 > l.T0-1
		for _, x := range editsOf(e) {
			if x.Key != entry.Key {
				continue
			}
			amounts[craneOf(x.Doc).count] = true
			wrote := listed.holder != "" && craneOf(x.Doc).holder == listed.holder
			removed := listed == crane{} && (x.Op == "delete" || x.Op == "put")
			isWritten, isLate = isWritten || wrote, isLate || late && (wrote || removed || listed.count != 0 && x.Op == "increment")
		}
	}
	sums := big.NewInt(1) // as a set of bits
	for amount := range amounts {
		sums.Or(sums, new(big.Int).Lsh(sums, uint(amount)))
	}
	return isWritten && isLate && listed.count >= 0 && sums.Bit(int(listed.count)) == 1
}
