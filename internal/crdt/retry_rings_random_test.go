package crdt

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Depots that are out of touch retry entries for one field in any order, among other writes and epochs.
func TestNoOrderOfRetriesLosesAValue(t *testing.T) {
	seeds(t, 500, func(t *testing.T, seed uint64) { checkRetries(t, seed, randomRetries(seed)) })
}

// Each story has the steps by which a fold drops a twin, spread among its first few.
func TestNoOrderOfRetriesLosesAValueAfterATwinIsErased(t *testing.T) {
	seeds(t, 300, func(t *testing.T, seed uint64) {
		story, rng := randomRetries(seed), rand.New(rand.NewPCG(seed, 8))
		at := slices.Index(story, "heal")
		for _, step := range []string{"1 retry 0", "2 retry 0", `1 patch {"x":"v9"}`, "2 overhears 1", "2 compact"} {
			at = min(at+1+rng.IntN(4)/3, len(story))
			story = slices.Insert(story, at, step)
		}
		checkRetries(t, seed, story)
	})
}

func checkRetries(t *testing.T, seed uint64, story []string) {
	if playRetries(t, seed, story) == "" {
		return
	}
	for i := len(story) - 1; i >= 0; i-- { // only the steps that it takes are worth reading
		if shorter := slices.Delete(slices.Clone(story), i, i+1); playRetries(t, seed, shorter) != "" {
			story = shorter
		}
	}
	t.Fatalf("%s, after: %s", playRetries(t, seed, story), strings.Join(story, "; "))
}

// randomRetries returns a story in which every value of x is another text.
func randomRetries(seed uint64) (story []string) {
	rng := rand.New(rand.NewPCG(seed, 7))
	story = []string{`2 patch {"x":"v2"}`, `3 patch {"x":"v3"}`, `4 patch {"x":"v4"}`}[:1+rng.IntN(3)]
	if rng.IntN(3) > 0 {
		story = append(story, "1 put {}")
	}
	story = append(story, "heal")
	depots, removes, overhears := 3+rng.IntN(3), rng.IntN(2) == 0, 1+5*rng.IntN(2)
	for i := range 7 + rng.IntN(20) {
		at := rng.IntN(depots)
		other, step := 1+(at+1+rng.IntN(depots-1))%depots, "overhears "
		switch dice := rng.IntN(21 + overhears); {
		case dice < 10:
			step = fmt.Sprint("retry ", rng.IntN(6))
		case dice < 14:
			step = fmt.Sprintf(`patch {"x":"v%d"}`, 10+i)
		case dice < 15 && removes:
			step = `patch {"x":null}`
		case dice < 16 && removes:
			step = "delete"
		case dice < 17:
			step = fmt.Sprint("hears ", other)
		case dice < 19:
			step = "compact"
		case dice < 20:
			step = "adopts"
		case dice < 21:
			step = "withdraws"
		default:
			step += fmt.Sprint(other)
		}
		story = append(story, fmt.Sprint(at+1, " ", step))
	}
	return story
}

// lineage is what the writers of a story were shown, by the text of each value. So twins are one.
type lineage struct {
	// next has the values that were written in sight of each, and "" if it was removed or deleted.
	next map[string][]string
	// removed has those of which a client has removed a copy.
	removed map[string]bool
}

// write notes that a writer who was shown a state has written a value, or "" for none.
func (all lineage) write(s *State, value string) {
	for _, l := range s.leaves {
		all.next[l.text] = append(all.next[l.text], value)
		all.removed[l.text] = all.removed[l.text] || value == "" && s.copies.of(l.from) != nil
	}
	for _, c := range s.copies.list { // it also holds whatever replaced the twins of these
		if c.at >= 0 && s.isInDocument(c) && s.status[c.at].withTwin {
			all.next[s.entries[c.at].Value] = append(all.next[s.entries[c.at].Value], value)
		}
	}
	all.next[value] = append(all.next[value], value)
}

// leadsTo reports whether a value, or one that took its place in the end, is among those kept or was removed.
func (all lineage) leadsTo(value, kept string, seen map[string]bool) bool {
	if seen[value] {
		return false
	}
	seen[value] = true
	return strings.Contains(kept, value) || slices.ContainsFunc(all.next[value], func(next string) bool { return all.leadsTo(next, kept, seen) })
}

// playRetries plays a story after a delete that the others have not heard of, and returns what is wrong with its end.
func playRetries(t *testing.T, seed uint64, story []string) (fault string) {
	s, all := newSwarm(t, seed, 5), lineage{map[string][]string{}, map[string]bool{}}
	s.must(s.replicas[0], Put, `{}`)
	s.heal()
	s.must(s.replicas[0], Delete, "")
	valueIn := func(doc string) string { return strings.TrimPrefix(strings.Trim(doc, "{}"), `"x":`) }
	for _, line := range story {
		if line == "heal" {
			s.heal()
			continue
		}
		words := append(strings.Fields(line), "")
		r := s.replicas[words[0][0]-'1']
		switch state := r.state(); words[1] {
		case "compact":
			r.adopt(s.newest)
			s.compact(r)
		case "adopts":
			r.adopt(s.newest)
		case "withdraws":
			s.withdraw(r, "k")
		case "hears", "overhears":
			from := s.replicas[words[2][0]-'1']
			if from.epoch != r.epoch {
				from.adopt(s.newest)
				r.adopt(s.newest)
			}
			if s.send(from, r, from.writer, true); words[1] == "hears" {
				s.sync(from, r)
			}
		case "retry":
			if held := state.Quarantine(); len(held) > 0 {
				h := &held[int(words[2][0]-'0')%len(held)]
				if value := valueIn(string(h.JSON())); value != "" {
					all.write(state, value)
				}
				s.settle(r, "k", h, true)
			}
		case "put":
			all.write(state, "")
			s.must(r, Put, words[2])
		default:
			all.write(state, strings.TrimSuffix(valueIn(words[2]), "null"))
			s.must(r, map[string]Op{"patch": Patch, "delete": Delete}[words[1]], words[2])
		}
	}
	end := s.heal()
	kept := describe(end)
	for _, r := range s.replicas {
		s.audit(r)
		for _, withdrawn := range r.listed["k"] {
			kept += withdrawn.Value
		}
	}
	for value := range all.next {
		if !all.leadsTo(value, kept, map[string]bool{}) {
			return fmt.Sprintf("%s is lost in %q", value, describe(end))
		}
	}
	for _, l := range end.leaves {
		if all.removed[l.text] && end.copies.of(l.from) != nil {
			return fmt.Sprintf("%s is back in %q", l.text, describe(end))
		}
	}
	if s.compact(s.replicas[0]); describe(s.heal()) != describe(end) && !strings.Contains(describe(s.heal()), "orphaned") {
		return fmt.Sprintf("a fold made %q of %q", describe(s.heal()), describe(end))
	}
	return ""
}
