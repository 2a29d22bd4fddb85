package main

import (
	"slices"
	"strings"
)

// These rules are for the faults in faults.go.

// lostWithAnother says whether the next disk that a node lost after a time went together with another node's.
func (j *judge) lostWithAnother(node int, t float64) bool {
	f := j.next(node, t, "together", "wipe", "restore")
	return f != nil && f.Who == "together"
}

// diskFailing says whether a node's disk refused writes at some moment between two times.
func (j *judge) diskFailing(node int, t0, t1 float64) bool {
	last := j.previous(node, t1, "disk fails", "disk works")
	return last != nil && (last.Who == "disk fails" || last.T0 > t0)
}

func (j *judge) clockWrong(node int, t float64) bool {
	last := j.previous(node, t, "clock wrong", "clock right")
	return last != nil && last.Who == "clock wrong"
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
