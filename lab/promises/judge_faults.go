package main

import (
	"math"
	"slices"
	"strings"
)

// These rules are for the faults in faults.go.

// lostWithAnother says whether the next disk that a node lost after a time went together with another node's.
func (j *judge) lostWithAnother(node int, t float64) bool {
	f := j.next(node, t, "together", "wipe", "restore")
	return f != nil && f.Who == "together"
}

// outlived returns the promises that a write tests by outliving the faults that came after it.
func (j *judge) outlived(w *write) (promises []int) {
	if j.isLeaf(w.Node) {
		promises = P(93)
	}
	for _, f := range j.faults {
		promise := map[string]int{"damage": 9, "readmitted": 72, "refound": 74, "upgrade": 75}[f.Who]
		if promise != 0 && f.T0 >= w.t0 && (f.Node == w.Node || f.Who == "refound") && !slices.Contains(promises, promise) {
			promises = append(promises, promise)
		}
	}
	return promises
}

// removed says whether a node was out of the swarm at some moment between two times.
func (j *judge) removed(node int, t0, t1 float64) bool {
	last := j.previous(node, t1, "removed", "readmitted")
	return last != nil && (last.Who == "removed" || last.T0 > t0)
}

// leftBehind says whether the swarm had been refounded by a time, and a node had yet to follow it. What it holds then binds nobody.
func (j *judge) leftBehind(node int, t float64) bool {
	started := j.previous(node, t, "start")
	return slices.ContainsFunc(j.faults, func(f *Event) bool { return f.Who == "refound" && f.T0 < t && f.T0 > started.T0 })
}

// onPlainCopy says whether a node's present disk is a plain copy of its folder, which cannot know that it is old.
func (j *judge) onPlainCopy(node int, t float64) bool {
	replaced := j.previous(node, t, "wipe", "restore")
	return replaced != nil && replaced.Who == "restore" && j.previous(node, replaced.T0, "copy").Note != "backup"
}

// foundOld returns the time by which the disk that a call met had first answered that it was joining.
func (j *judge) foundOld(e *Event) float64 {
	if t, found := j.joining[[2]int{e.Node, e.Disk}]; found {
		return t
	}
	return math.Inf(1)
}

// cannotKnow says whether a read met a plain copy that no neighbour need yet have shown to lack a write. It has 5 s to meet one.
func (j *judge) cannotKnow(e *Event, w *write) bool {
	if !j.onPlainCopy(e.Node, e.T1) || !e.stale() || j.foundOld(e) < e.T0 {
		return false
	}
	since := e.T0 - 5 - j.frozen(e.Node, e.T0-10, e.T0)
	for other := range j.size {
		inTouch := other != e.Node && holds(j.clockBefore(other, -1, since), w) && j.frozen(other, since, e.T0) == 0
		for _, node := range []int{other, e.Node} {
			inTouch = inTouch && j.previous(node, e.T0, "start", "kill").T0 < since && j.previous(node, e.T0, "start", "kill").Who == "start"
		}
		if inTouch && j.linked(e.Node, other, since, e.T0) {
			return false
		}
	}
	return true
}

// linked says whether bytes passed both ways between two nodes throughout a time.
func (j *judge) linked(a, b int, t0, t1 float64) bool {
	for i, l := range j.links {
		if l.T0 < t1 && (i+1 == len(j.links) || j.links[i+1].T0 > t0) && !(l.Links[a][b] && l.Links[b][a]) {
			return false
		}
	}
	return true
}

// diskFailing says whether a node's disk refused writes at some moment between two times.
func (j *judge) diskFailing(node int, t0, t1 float64) bool {
	last := j.previous(node, t1, "disk fails", "disk full", "disk works")
	return last != nil && (last.Who != "disk works" || last.T0 > t0)
}

// mistimed says whether a write's timestamp may be off: it was made after some clock went wrong, and before the epoch after that clock was mended.
func (j *judge) mistimed(w *write) bool {
	return slices.ContainsFunc(j.faults, func(f *Event) bool {
		if f.Who != "clock wrong" || f.T0 > w.T1 {
			return false
		}
		mended := j.next(f.Node, f.T0, "clock right")
		return w.t0 < mended.T0 || j.askedFor(w.epoch()) < mended.T0
	})
}

// mayBeLater says whether a's timestamp can be after b's.
func (j *judge) mayBeLater(a, b *write) bool {
	return a.T1+0.005 > b.t0 || j.mistimed(a) || j.mistimed(b)
}

func (j *judge) judgeFaults() {
	for _, f := range j.faults {
		if f.Who == "never shared" || f.Who == "drained" {
			j.expect(f.Who == "drained", P(31, 43), "status --wait did not return in 90 s, in a healed swarm", name(f.Node), f.T0, f.Note)
		}
	}
	for _, e := range j.calls {
		switch {
		case e.Who == "metrics" && e.ok():
			alone := map[string]bool{} // a write that changed nothing may name an earlier change
			for _, w := range j.writes {
				if w.before(e) && w.writer != "" && !slices.Contains(slices.Delete(j.reach(w.Node, w.t0, e.T1), w.Node, w.Node+1), true) && w.edits[0].Op != "delete" {
					alone[ownChange(w.A().Change)] = true
				}
			}
			j.expect(e.A().OnlyHere >= len(alone), P(78), "the count of unshared changes is too low", "at least", len(alone), e)
		case e.Who == "alarms" && e.ok():
			if since := j.previous(e.Node, e.T0, "start").T0; e.T0-since-j.frozen(e.Node, since, e.T0) > 5 {
				j.expect(strings.Contains(strings.Join(e.A().Alarms, " "), "clock"), P(45), "a wrong clock raised no alarm", e)
			}
		}
	}
	for _, w := range j.writesBy("log") {
		if f := j.previous(w.Node, w.t0-0.5, "disk fails"); f != nil && w.t0 < j.next(w.Node, f.T0, "disk works").T0 {
			j.expect(!w.acked || w.T1 > j.next(w.Node, f.T0, "disk works").T0, P(69, 2), "a write was acknowledged while the disk took none", w)
		}
	}
}

// aloneSinceStart says whether no other node's word can have reached the process that answered a call.
func (j *judge) aloneSinceStart(e *Event) bool {
	start := j.previous(e.Node, e.T1, "start")
	for other := range j.size {
		if other != e.Node && j.reach(other, start.T0, e.T1)[e.Node] {
			return false
		}
	}
	return start.Run == e.Run
}
