package main

import (
	"time"
)

// These rules are for leaves alone. All the others hold there too.

// heldByAll returns the changes that every full node is known to have held at a time. One of them was the upstream.
func (j *judge) heldByAll(t float64) map[string]int {
	least := map[string]int{}
	for writer, seq := range j.clockBefore(0, -1, t).applied() {
		least[writer] = seq
	}
	for node := range j.Full {
		clock := j.clockBefore(node, -1, t)
		if harmed := j.previous(node, t, "wipe", "restore", "damage", "kill"); clock == nil || harmed != nil && harmed.T0 > clock.T0 {
			return nil
		}
		for writer, seq := range least {
			least[writer] = min(seq, clock.applied()[writer])
		}
	}
	return least
}

func (j *judge) judgeLeaves() {
	logged := map[string]*write{}
	for _, w := range j.writesBy("log") {
		logged[w.edits[0].Key] = w
	}
	for _, e := range j.calls {
		if !j.isLeaf(e.Node) || !aboutDocuments(e) || !e.read() {
			continue
		}
		for _, row := range append(append(rows(e), e.A().Entries...), e.A().Changes...) {
			if j.isPartial(e.Node) {
				j.expect(j.has(e.Node, row.Key), P(97), "a partial leaf shows a key outside its share", row.Key, e)
			}
		}
		at, err := time.Parse(time.RFC3339Nano, e.AsOf)
		if !j.expect(err == nil, P(94), "a leaf's answer does not say how old it is", e) {
			continue
		}
		asOf := float64(at.UnixMilli())/1e3 - j.wall
		j.expect(asOf < e.T1+0.01, P(94), "a leaf's answer is as of a time to come", e.AsOf, asOf, e)
		j.expect(e.stale() || asOf > e.T0-12.01, P(94, 19), "a leaf called an answer fresh that is over 12 s old", asOf, e)
		if w := logged[keyOf(e)]; w != nil && w.acked && w.T1 < asOf && (e.ok() || j.heldByAll(asOf - 0.01)[w.writer] >= w.seq) {
			j.expect(e.ok(), P(94), "a leaf lacks a write that every full node held at the time that its answer names", asOf, w, e)
		}
	}
}
