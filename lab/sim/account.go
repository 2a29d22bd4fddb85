package sim

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// account holds a converged swarm to the parts of promise 1 that package model
// cannot judge: requests that were sent again, and counters with any amounts.
func (s *swarm) account(final clock.Vector, docs []api.Doc, entries []api.QuarantineEntry) {
	for _, r := range s.clients.requests {
		landed := slices.DeleteFunc(slices.Clone(r.attempts), func(w *write) bool { return w.mayRepeat || !w.landedIn(final) })
		if len(landed) > 1 {
			s.failf("promise 1: %v took effect as %s and as %s", r, landed[0].last(), landed[1].last())
		}
	}
	shown := map[string]string{}
	for _, doc := range docs {
		shown[doc.Key] = spell(doc)
	}
	for _, e := range entries {
		// With a hole filled, a lost creation looks like one that was deleted long ago.
		lostItsPast := slices.ContainsFunc(s.model.changes[e.Key], func(c *change) bool { return c.skipped || c.isRecovery() })
		if strings.HasPrefix(e.Key, counter) && !lostItsPast && e.Reason != api.ReasonOrphaned {
			s.failf("%s raced no delete and no claim, yet %s is quarantined", e.Key, e.Doc)
		}
		shown[e.Key] += string(e.Doc)
		if e.Reason == api.ReasonOrphaned {
			s.marks[markOrphaned]++
		}
	}
	for _, key := range s.model.keys {
		if strings.HasPrefix(key, counter) {
			s.accountCounter(key, final, shown[key])
		}
	}
}

// accountCounter requires each increment to count once, on show or in quarantine. One that
// builds on a lost write may wait unlisted, but only until an epoch holds it. One that was lost in a
// hole may count all the same, as part of its writer's later total, and must be listed otherwise if a depot had it.
func (s *swarm) accountCounter(key string, final clock.Vector, shown string) {
	owed, mayWait := 0, 0
	for _, c := range s.model.changes[key] {
		if c.request == nil || !final.Covers(c.last()) {
			continue
		}
		carriedOn := slices.ContainsFunc(s.model.changes[key], func(later *change) bool {
			return later.writer == c.writer && later.to > c.to && later.landedIn(final)
		})
		waits := !s.model.newest().Cut.Covers(c.last()) && !final.Includes(c.saw)
		for _, e := range c.request.edits {
			switch {
			case e.Key != key:
			case s.isOwed(c.write):
				owed += sumOf(string(e.Doc))
			case c.skipped && !carriedOn && !slices.ContainsFunc(s.model.changes[key], (*change).isRecovery):
			case waits || c.skipped:
				mayWait += sumOf(string(e.Doc))
			default:
				owed += sumOf(string(e.Doc))
			}
		}
	}
	if got := sumOf(shown); got < owed || got > owed+mayWait {
		s.failf("promise 1: %s shows %s, and its increments add up to %d", key, shown, owed+mayWait)
	}
}

var count = regexp.MustCompile(`\{"n":(\d+)\}`)

// sumOf adds up the counter's documents in a text.
func sumOf(text string) (sum int) {
	for _, match := range count.FindAllStringSubmatch(text, -1) {
		n, _ := strconv.Atoi(match[1]) // they are digits
		sum += n
	}
	return sum
}
