package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// A crane is the content of one of a zone's contested keys. The zero value is an absent document.
type crane struct {
	holder string
	count  int64
}

func craneOf(d doc) (c crane) {
	c.holder, _ = d["v"].(string)
	if n, is := d["n"].(json.Number); is {
		c.count, _ = n.Int64()
	}
	return c
}

// cranes is one copy of a zone.
type cranes struct {
	keys [zoneKeys]crane
	last *zoneWrite // the grant that it had last
	made string     // the attempts in doubt that have taken effect in it
}

// zoneState is the model of a zone: one copy of its keys, which takes one request at a time.
//
// A loss is two more steps in the history. The first is the last moment whose state outlives the home. The second begins the next term from that state.
// The checker may put the first wherever it likes, but no grant that another disk had may come between the two.
type zoneState struct {
	now     cranes
	kept    cranes // between the two steps, what will outlive the home; after them, what a deposed home goes on with
	between *Event // the loss whose first step has been taken, but not its second
	after   *Event // the loss whose second step was the last taken
}

// A step returns the states that can follow one, which are none if its answer is impossible there.
type step func(zoneState) []zoneState

var zoneModel = porcupine.NondeterministicModel{
	Init: func() []any { return []any{zoneState{}} },
	Step: func(state, input, _ any) (next []any) {
		for _, s := range input.(step)(state.(zoneState)) {
			next = append(next, s)
		}
		return next
	},
	Equal: func(a, b any) bool { return a == b },
}

// copyFor returns the keys that a request met: the zone's, unless it went to a deposed home after the take-over.
func (z *zoneRecord) copyFor(s *zoneState, zone int, e *Event) *cranes {
	for _, l := range z.losses[zone] {
		if l.Who == "home deposed" && e.Node == l.Node && e.T0 > l.T0 && e.T0 < l.settled && s.after == l.Event {
			return &s.kept
		}
	}
	return &s.now
}

// apply makes a write if its conditions hold, and says whether they did.
func (z *zoneRecord) apply(to *cranes, w *zoneWrite) bool {
	next := to.keys
	for _, e := range w.edits {
		_, k := placeOf(e.Key)
		if e.conditional() && next[k] != z.content[e.Key+e.IfMatch] {
			return false
		}
		switch value := craneOf(e.Doc); e.Op {
		case "increment":
			next[k].count += value.count
		case "patch":
			next[k].holder = value.holder
		default:
			next[k] = value
		}
	}
	to.keys = next
	return true
}

// outdated says whether a write names a version from before some term, which gives the same content a new one.
func (z *zoneRecord) outdated(w *zoneWrite) bool {
	return slices.ContainsFunc(w.edits, func(e edit) bool {
		source := z.byToken[z.content[e.Key+e.IfMatch].holder]
		return e.IfMatch != "" && slices.ContainsFunc(z.losses[w.zone], func(l loss) bool {
			return l.opening < w.answer.T1 && (source == nil || source.began() < l.opened)
		})
	})
}

// doubts returns the attempts that may have made a write without an answer that counts as its own.
// While the home remembers the key there are none, once any attempt is answered.
func (z *zoneRecord) doubts(w *zoneWrite) (found []*Event) {
	if i := slices.IndexFunc(w.attempts, inDoubt); i >= 0 && (w.answer == nil || z.forgets(w.zone, w.began(), w.answer.T1)) {
		found = append(found, w.attempts[i])
	}
	for _, e := range w.repeats {
		if inDoubt(e) && z.forgets(w.zone, w.began(), e.T1) {
			found = append(found, e)
		}
	}
	return found
}

// regrants returns the repeats that were granted afresh by a home which had forgotten the key: each is the first to name a change.
func (z *zoneRecord) regrants(w *zoneWrite) (found []*Event) {
	for _, e := range w.repeats {
		sameChange := func(o *Event) bool { return ownChange(o.A().Change) == ownChange(e.A().Change) }
		if e.ok() && z.forgets(w.zone, w.began(), e.T1) && !sameChange(w.answer) && !slices.ContainsFunc(found, sameChange) {
			found = append(found, e)
		}
	}
	return found
}

// A doubt is an attempt that may take effect once, at any time after it began.
type doubt struct {
	*Event
	write *zoneWrite
	until float64 // no request that begins later is the first to meet its effect
}

// explain makes a step of a request on some keys. If its answer is impossible as things stand, up to three doubts on those keys may take effect first.
// An increment has no answer that could show the need, so they always may before one. As steps of their own, they would make the search too long.
func (z *zoneRecord) explain(zone int, e *Event, keys []edit, doubts []doubt, request func(*cranes) bool) step {
	doubts = slices.DeleteFunc(slices.Clone(doubts), func(d doubt) bool {
		return d.T0 > e.T1 || e.T0 > d.until || !slices.ContainsFunc(d.write.edits, func(a edit) bool {
			return slices.ContainsFunc(keys, func(b edit) bool { return a.Key == b.Key && (a.Op != "increment" || b.Op != "increment") })
		})
	})
	var try func(s zoneState, depth int) []zoneState
	try = func(s zoneState, depth int) (next []zoneState) {
		if plain := s; request(z.copyFor(&plain, zone, e)) {
			if next = append(next, plain); keys[0].Op != "increment" {
				return next
			}
		}
		for _, d := range doubts {
			with, id := s, fmt.Sprint(" ", d.T0, " ")
			if c := z.copyFor(&with, zone, e); depth < 3 && !strings.Contains(c.made, id) && z.apply(c, d.write) {
				c.made += id
				next = append(next, try(with, depth+1)...)
			}
		}
		return next
	}
	return func(s zoneState) []zoneState { return try(s, 0) }
}

// earliest returns when each grant can first have been made: not before a request that its writer numbered lower was sent. It also links each to the one before.
func (z *zoneRecord) earliest() map[*zoneWrite]float64 {
	seqOf := func(w *zoneWrite) int { _, seq := splitChange(w.answer.A().Change); return seq }
	grants := slices.DeleteFunc(slices.Clone(z.writes), func(w *zoneWrite) bool { return w.answer == nil || !w.answer.ok() })
	slices.SortFunc(grants, func(a, b *zoneWrite) int { return seqOf(a) - seqOf(b) })
	times, latest := map[*zoneWrite]float64{}, map[string]float64{}
	last := map[string]*zoneWrite{}
	for _, w := range grants {
		writer := w.writer()
		w.previous, last[writer+name(w.zone)] = last[writer+name(w.zone)], w
		latest[writer] = max(latest[writer], w.began())
		times[w] = latest[writer]
	}
	return times
}

// outlives says whether a grant is known to have been on a disk other than the one that was lost.
func (w *zoneWrite) outlives(l *Event) bool {
	return w.answer.Status == 200 && (w.answer.Node != l.Node || strings.Contains(w.answer.Path, "copies=2")) ||
		slices.ContainsFunc(w.sightings, func(e *Event) bool { return e.Node != l.Node && e.T1 < l.T0 })
}

// history turns what the clients saw of a zone into steps of the model.
// If it is narrow, a write that was answered in a new term must have been decided in that term, and one writer's grants must come in the order of their changes.
// That is stricter than the promise, and much quicker to search. So is a bound on how many seconds a doubt lingers after its attempt.
func (z *zoneRecord) history(zone int, narrow bool, linger float64) (ops []porcupine.Operation) {
	add := func(t0, t1 float64, about any, s step) {
		ops = append(ops, porcupine.Operation{Input: s, Output: about, Call: int64(t0 * 1e6), Return: int64(t1 * 1e6)})
	}
	var doubts []doubt
	var answered []*zoneWrite
	for _, w := range z.writes {
		if w.zone != zone {
			continue
		}
		for _, e := range z.doubts(w) {
			doubts = append(doubts, doubt{e, w, e.T1 + linger})
		}
		if w.answer != nil {
			answered = append(answered, w)
		}
	}
	read := func(e *Event, key string, shown crane) {
		_, k := placeOf(key)
		add(e.T0, e.T1, e, z.explain(zone, e, []edit{{Key: key}}, doubts, func(c *cranes) bool { return c.keys[k] == shown }))
	}
	for _, e := range z.reads {
		if in, _ := placeOf(keyOf(e)); in == zone && param(e, "at") == "home" {
			read(e, keyOf(e), craneOf(e.A().Doc))
		}
	}
	for k := range zoneKeys {
		rest, key := z.audits[1], zoneKey(zone, k)
		read(&Event{T0: rest.at, T1: rest.at + 1, Method: "at rest", Path: key}, key, craneOf(rest.docs[0][key].content()))
	}
	earliest := z.earliest()
	for _, w := range answered {
		e := w.answer
		write := z.explain(zone, e, w.edits, doubts, func(c *cranes) bool {
			if trial := *c; !e.ok() {
				return !z.apply(&trial, w) || z.outdated(w)
			}
			inOrder := !narrow || c.last == nil || c.last == w.previous || c.last.writer() != w.writer()
			c.last = w
			return inOrder && z.apply(c, w)
		})
		began := max(w.began(), earliest[w])
		for _, l := range z.losses[zone] {
			byDeposed := l.Who == "home deposed" && e.Node == l.Node && e.T0 < l.settled // it is still in the old term
			if narrow && !byDeposed && e.T0 > l.T0 && e.T1 > l.opening {
				began = max(began, l.opening)
			}
		}
		add(began, e.T1, e, func(s zoneState) []zoneState {
			if e.ok() && s.between != nil && w.outlives(s.between) {
				return nil
			}
			return write(s)
		})
		for _, again := range z.regrants(w) {
			began := again.T0
			if earlier := z.doubts(w); earlier != nil { // this may only report what that did
				began = min(began, earlier[0].T0)
			}
			add(began, again.T1, again, z.explain(zone, again, w.edits, doubts, func(c *cranes) bool { return z.apply(c, w) }))
		}
	}
	since := 0.0
	for _, l := range z.losses[zone] {
		for _, w := range answered {
			if w.answer.ok() && w.answer.T1 < l.T0 && w.outlives(l.Event) {
				since = max(since, earliest[w])
			}
		}
		add(since, l.T0, l.Who, func(s zoneState) []zoneState { return []zoneState{{now: s.now, kept: s.now, between: l.Event}} })
		add(l.opening, l.opened, "a new term", func(s zoneState) []zoneState { return []zoneState{{now: s.kept, kept: s.now, after: l.Event}} })
		since = l.settled
	}
	return ops
}

// judgeOrder requires that a zone's history is linearizable. A search that does not end is a breach too.
func (z *zoneRecord) judgeOrder(zone int) {
	ops := z.history(zone, false, math.Inf(1))
	z.checked[85] += len(ops)
	for _, linger := range []float64{2, 15} {
		if porcupine.CheckOperationsTimeout(zoneModel.ToModel(), z.history(zone, true, linger), 10*time.Second) == porcupine.Ok {
			return
		}
	}
	result, info := porcupine.CheckOperationsVerbose(zoneModel.ToModel(), ops, time.Minute)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	for _, i := range longest {
		ops[i].Return = 1 << 62
	}
	stuck := slices.MinFunc(ops, func(a, b porcupine.Operation) int { return int(a.Return - b.Return) })
	z.expect(result == porcupine.Ok, P(85), "a zone's history is not linearizable", name(zone), result, "no order gets past", stuck.Output)
}
