package sim

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// account holds a converged swarm to promise 1 in the clients' own terms. It
// knows only who had seen what, and looks at entries only to narrow an excuse,
// so it would notice a mistake that the model shares with the replicas.
func (s *swarm) account(final clock.Vector, docs []api.Doc, entries []api.QuarantineEntry) {
	for _, r := range s.clients.requests {
		landed := slices.DeleteFunc(slices.Clone(r.attempts), func(w *write) bool { return w.receiptAtRisk || !w.landedIn(final) })
		if len(landed) > 1 {
			s.failf("promise 1: %v took effect as %s and as %s", r, landed[0].last(), landed[1].last())
		}
	}
	shown := map[string]string{}
	for _, doc := range docs {
		shown[doc.Key] = spell(doc)
	}
	held := map[string][]api.QuarantineEntry{}
	for _, e := range entries {
		// With a hole filled, a lost creation looks like one that was deleted long ago.
		lostItsPast := slices.ContainsFunc(s.model.changes[e.Key], func(c *change) bool { return c.skipped && c.beginsOrEnds() })
		if !strings.HasPrefix(e.Key, contested) && !lostItsPast && e.Reason != api.ReasonOrphaned {
			s.failf("%s raced no delete and no claim, yet %s is quarantined", e.Key, e.Doc)
		}
		shown[e.Key] += string(e.Doc)
		held[e.Key] = append(held[e.Key], e)
	}
	for _, key := range s.model.keys {
		var landed, lost []*change
		for _, c := range s.model.changes[key] {
			if c.landedIn(final) {
				landed = append(landed, c)
			} else {
				lost = append(lost, c)
			}
		}
		s.accountOrphans(held[key], landed, lost)
		if strings.HasPrefix(key, counter) {
			s.accountCounter(key, landed, lost, shown[key])
		} else {
			s.accountValues(key, landed, lost, shown[key])
		}
	}
}

func (c *change) hadSeen(o *change) bool {
	return c.saw.Covers(o.dot) || c.write == o.write && o.dot.Seq < c.dot.Seq
}

// accountOrphans requires that the writer of each had seen a creation, claim or
// delete that was lost with its last copy.
func (s *swarm) accountOrphans(entries []api.QuarantineEntry, landed, lost []*change) {
	for _, e := range entries {
		if e.Reason != api.ReasonOrphaned {
			continue
		}
		id, _ := view.ParseQuarantineID(e.ID)
		bereft := func(c *change) bool {
			return c.writer == id.Writer && slices.ContainsFunc(lost, func(l *change) bool { return l.beginsOrEnds() && c.hadSeen(l) })
		}
		if s.marks[markOrphaned]++; !slices.ContainsFunc(landed, bereft) {
			s.failf("%s of %s builds on nothing that was lost, yet is quarantined as an orphan", e.Doc, e.Key)
		}
	}
}

// drops reports that the change discards or retries the very entry that held a
// carrier's value, by ending its life. An orphan's entry takes only what it lists.
func (c *change) drops(carrier *change, value string) bool {
	id, _ := view.ParseQuarantineID(c.request.entry) // an edit names none
	return id.Writer == carrier.writer &&
		slices.ContainsFunc(carrier.entries, func(e crdt.Entry) bool { return e.Life == id.Life && e.Value == value }) &&
		slices.ContainsFunc(c.entries, func(e crdt.Entry) bool {
			return e.Life == id.Life && (e.Kind == crdt.End || e.Kind == crdt.Lost) &&
				slices.ContainsFunc(e.Marks, func(m clock.Dot) bool { return m.Seq >= carrier.dot.Seq })
		})
}

// accountCounter requires each increment to count once, on show or in quarantine.
// One that was lost in a hole may count too, if its writer's later total includes it.
func (s *swarm) accountCounter(key string, landed, lost []*change, shown string) {
	want, mayCount := 0, 0
	for _, c := range landed {
		if c.edit.Op == api.Increment {
			want += sumOf(string(c.edit.Doc))
		}
	}
	for _, l := range lost {
		carriedOn := func(c *change) bool {
			return c.writer == l.writer && c.dot.Seq > l.dot.Seq && c.edit.Op == api.Increment
		}
		if l.skipped && l.edit.Op == api.Increment && slices.ContainsFunc(landed, carriedOn) {
			mayCount += sumOf(string(l.edit.Doc))
		}
	}
	if got := sumOf(shown); got < want || got > want+mayCount {
		s.failf("promise 1: %s shows %s, and its increments add up to %d", key, shown, want)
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

// accountValues requires each value to be on show, in conflict or in quarantine,
// unless a write that had seen it replaced it.
func (s *swarm) accountValues(key string, landed, lost []*change, shown string) {
	fields := make([]map[string]string, len(landed))
	for i, c := range landed {
		fields[i] = leaves(c.edit.Doc)
	}
	// Dropping a quarantine entry also drops what had already been replaced in it.
	// That stays gone, even if the change that replaced it is lost afterwards.
	droppedAfter := func(carrier, l *change, value string) bool {
		return slices.ContainsFunc(landed, func(c *change) bool { return c.drops(carrier, value) && c.hadSeen(carrier) && c.hadSeen(l) })
	}
	// A retry writes a value afresh, so several changes may carry it.
	replaced := func(path, value string) bool {
		for i, carrier := range landed {
			if fields[i][path] != value || carrier.edit.Op == opDiscard {
				continue
			}
			for j, c := range landed {
				if c.hadSeen(carrier) && c.replaces(fields[j], path, value) {
					return true
				}
			}
			for _, l := range lost {
				if l.hadSeen(carrier) && l.replaces(leaves(l.edit.Doc), path, value) && droppedAfter(carrier, l, value) {
					s.marks[markDroppedUnlisted]++
					return true
				}
			}
		}
		return false
	}
	for i, c := range landed {
		for _, path := range []string{"a/", "b/", "o/", "o/x/", "o/y/"} {
			value := fields[i][path]
			if strings.HasPrefix(value, `"v`) && c.edit.Op != opDiscard && !strings.Contains(shown, value) && !replaced(path, value) {
				s.failf("promise 1: %s, which %s wrote to %s at %s, is gone, and no write that saw it replaced it", value, c.dot, key, path)
			}
		}
	}
}

// replaces reports that the change, which has these fields, would replace the value if it saw it.
func (c *change) replaces(fields map[string]string, path, value string) bool {
	switch op := c.edit.Op; {
	case op == api.Put || op == api.Delete:
		return true
	case fields[path] == value:
		return op == opDiscard
	case op == opDiscard:
		return false
	case c.overScalar && strings.HasPrefix(path, "o/") && (fields["o/x/"] != "" || fields["o/y/"] != ""):
		return true // it makes o an object again, in place of all that it sees there
	}
	for written := range fields {
		if strings.HasPrefix(path, written) || strings.HasPrefix(written, path) {
			return true
		}
	}
	return false
}

// leaves flattens an object to its values by path. Each path ends in a slash.
func leaves(doc json.RawMessage) map[string]string {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(doc, &members) // a delete has none
	out := map[string]string{}
	for name, value := range members {
		if value[0] != '{' || len(value) == 2 {
			out[name+"/"] = string(value)
			continue
		}
		for path, leaf := range leaves(value) {
			out[name+"/"+path] = leaf
		}
	}
	return out
}
