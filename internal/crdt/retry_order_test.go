package crdt

import (
	"fmt"
	"testing"
)

// One depot has only the new value to retry, and another only the old one, which it retries later.
func TestTwoRetriesInBulkShowTheLaterValue(t *testing.T) {
	story := func(older, newer, want string) string {
		return `
			1 put {}
			heal
			1 delete
			2 hears 1
			3 ` + older + `
			4 ` + newer + `
			1 overhears 4
			2 overhears 3
			1 retry-in-bulk
			2 retry-in-bulk
			epochs at 1
			epochs at 2
			heal => ` + want
	}
	playWithEpochs(t, map[string]string{
		"two values":             story(`patch {"x":"old"}`, `patch {"x":"new"}`, `conflict /x="old"; {"x":"new"}`),
		"an object over a value": story(`patch {"x":"old"}`, `patch {"x":{"y":"new"}}`, `conflict /x="old"; {"x":{"y":"new"}}`),
		"a value over an object": story(`patch {"x":{"y":"old"}}`, `patch {"x":"new"}`, `conflict /x/y="old"; {"x":"new"}`),
		"a text over increments": story(`increment {"x":7}`, `patch {"x":"new"}`, `conflict /x=7; {"x":"new"}`),
		"increments over a text": story(`patch {"x":"old"}`, `increment {"x":7}`, `conflict /x="old"; {"x":7}`),
		"a fast clock wrote the older": story("skews 60000\n3 "+`patch {"x":"old"}`, "hears 3\n4 "+`patch {"x":"new"}`,
			`conflict /x="old"; {"x":"new"}`),
	})
}

// The third value had replaced both, and its writer's delete lets a fold or a run drop it.
func TestAFoldDoesNotReorderTwoRetriesInBulk(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		3 patch {"y":"old"}
		1 patch {"y":"new"}
		2 delete
		3 hears 1
		1 overhears 2
		2 overhears 3
		3 patch {"y":"third"}
		3 delete
		1 retry-in-bulk
		2 retry-in-bulk
		heal => conflict /y="old"; {"y":"new"}
		1 compact
		heal => conflict /y="old"; {"y":"new"}`)
}

// Depots write over each other's values, delete them, and retry in bulk. Every fold and every meeting is checked.
func TestNoFoldOrRunChangesWhichRetryInBulkShows(t *testing.T) {
	seeds(t, 250, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.must(s.replicas[0], Put, `{}`)
		s.heal()
		for i := range 24 {
			r := s.replicas[i%4]
			if i >= 4 {
				r = s.anyone()
			}
			switch dice := s.rng.IntN(20); {
			case i == 3 || dice < 1 && i > 3:
				_, _ = s.write(r, Delete, ``, false)
			case i < 3 || dice < 6 && r.state().Exists():
				_, _ = s.write(r, Patch, fmt.Sprintf(`{"y":%s}`, []string{fmt.Sprint(i), fmt.Sprint(i), fmt.Sprint(i), "null"}[s.rng.IntN(4)]), seed%4 == 0 && dice%2 == 0)
				if i > 3 && dice > 3 {
					_, _ = s.write(r, Delete, ``, false)
				}
			case dice < 14:
				from := s.anyone()
				if i < 8 { // some hear of their rivals before the delete
					from = s.replicas[s.rng.IntN(3)]
				}
				s.send(from, r, from.writer, true)
			case dice < 19:
				s.retryInBulk(r, dice%2 == 0)
			default:
				if s.catchUp(r); seed%2 == 0 {
					s.compact(r)
				}
			}
			s.audit(r)
		}
		for range 2 {
			s.heal()
			s.compact(s.anyone())
		}
	})
}
