package crdt

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A conditional edit that raced a delete or a deadline stands for a while, in an incarnation that does not, and is listed with that.
// It falls as soon as an epoch has forgotten the incarnation, and is then listed by itself. Nothing has changed for
// an operator, so a retry or discard of the first entry must not fall with it. Its Settle names such claims, and takes them whatever their verdicts.

// settledClaim is a transaction, as far as it had come.
type settledClaim struct{ first, last clock.Seq }

// settledClaims is a list of those of one writer, in order. It stays encoded, since a Settle is read for each entry that it may take.
type settledClaims string

func encodeClaims(claims []settledClaim) settledClaims {
	var b []byte
	for _, c := range claims {
		b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(c.first)), uint64(c.last-c.first))
	}
	return settledClaims(b)
}

func (all settledClaims) list() (claims []settledClaim) {
	for r := wire.NewReader(string(all)); r.Len() > 0 && r.Err() == nil; {
		first := clock.Seq(r.Uvarint())
		claims = append(claims, settledClaim{first, first + clock.Seq(r.Uvarint())})
	}
	return claims
}

// claimsIn returns the undecided transactions of which an entry has all that has not been written over.
// It has the last entry of each, by its first change.
func (s *State) claimsIn(h *Held) map[clock.Seq]*Entry {
	l := s.incarnation(h.Incarnation)
	if l == nil || l.fate != deleted && l.over == nil || h.Apart != 0 {
		return nil
	}
	left, inEntry := s.leftIn(nil, l), map[*Entry]bool{}
	clashes := clashesAmong(left, s.baseReader())
	for _, c := range left {
		inEntry[c.Entry] = clashes.apart(c.Entry) == 0
	}
	last, raced, hasOthers := map[clock.Seq]*Entry{}, map[clock.Seq]bool{}, map[clock.Seq]bool{}
	for i := range s.entries {
		e, txn := &s.entries[i], clock.Seq(s.entries[i].Tag)
		if e.Writer != h.Writer || !s.status[i].mayFall || !s.inForce(i) {
			continue
		}
		if last[txn] == nil || last[txn].Seq < e.Seq {
			last[txn] = e
		}
		switch isInEntry, isListed := inEntry[e]; {
		case s.home(e) != l || e.Kind <= Settle || isListed && !isInEntry:
			hasOthers[txn] = true
		case isInEntry:
			raced[txn] = true
		case e.Kind.class() == Value && !s.isLive(i) && s.racedItsEnd(l, e):
			raced[txn] = raced[txn] || e.Seq <= h.Seq
		case e.Kind.class() == Value || e.Kind == Shard: // it shows again if the document turns out to have been renewed
			hasOthers[txn] = hasOthers[txn] || l.over != nil
		}
	}
	maps.DeleteFunc(last, func(txn clock.Seq, _ *Entry) bool { return !raced[txn] || hasOthers[txn] })
	return last
}

// racedItsEnd reports whether neither a delete nor the deadline of an incarnation takes one of its values.
func (s *State) racedItsEnd(l *incarnation, e *Entry) bool {
	for end := range s.ends(l) {
		if covers(end.CausalContext, e.Dot()) {
			return false
		}
	}
	return l.over == nil || s.outlives(l, e)
}

// awaitClaims makes a Settle wait for them, and returns its list.
func (ed *editor) awaitClaims(last map[clock.Seq]*Entry) settledClaims {
	var claims []settledClaim
	for _, first := range slices.Sorted(maps.Keys(last)) {
		ed.change.dependOn(ed.State, last[first], anyVerdict)
		claims = append(claims, settledClaim{first, last[first].Seq})
	}
	return encodeClaims(claims)
}

// applySettledClaims takes away those that have fallen, given the Settles.
func (s *State) applySettledClaims(settles []int) {
	type taking struct {
		upto clock.Seq
		wear wear
	}
	var taken map[clock.Dot][]taking
	for _, k := range settles {
		d, w := settlingOf(&s.entries[k]), removed
		if d.claims == "" || !s.inForce(k) {
			continue
		}
		if s.entries[k].Guarded {
			w = shadowed
		}
		if taken == nil {
			taken = map[clock.Dot][]taking{}
		}
		for _, c := range d.claims.list() {
			txn := clock.Dot{Writer: d.upto.Writer, Seq: c.first}
			taken[txn] = append(taken[txn], taking{c.last, w})
		}
	}
	for i := 0; i < len(s.entries) && taken != nil; i++ {
		if e := &s.entries[i]; s.status[i].verdict == Falls {
			for _, t := range taken[e.txn()] {
				if e.Seq <= t.upto {
					s.wearDown(i, t.wear)
				}
			}
		}
	}
}

// fallenClaims is what a fold keeps of a Settle's list, once it has decided them all. A late retry of one that fell must find that it has not landed.
func (f *folder) fallenClaims(by *retried) settledClaims {
	if !f.entries[by.at].Guarded {
		return by.claims
	}
	return encodeClaims(slices.DeleteFunc(by.claims.list(), func(c settledClaim) bool {
		g := f.guards.find(clock.Dot{Writer: by.upto.Writer, Seq: c.first})
		return g == nil || g.verdict != Falls
	}))
}
