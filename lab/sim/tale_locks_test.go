package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// In these tales, depots take and release the same few locks, so that most claims follow a release which may yet lose.
func TestTalesOfLocks(t *testing.T) { tellEach(t, *tales/4, drawLockTale) }

// locks is the shape of one such tale.
type locks struct {
	*teller
	keys int
	ttls []api.TTL
	// meddles says that some writes have no condition, and skews that some clocks are wrong.
	meddles, skews bool
}

func drawLockTale(seed uint64) (steps tale, err error) {
	t := newTeller(seed)
	l := locks{teller: t, keys: pick(t.swarm, 1, 1, 2, 3), meddles: t.oneIn(3), skews: t.oneIn(4)}
	l.ttls = pick(t.swarm, []api.TTL{""}, []api.TTL{"15s"}, []api.TTL{"", "1s", "4s", "15s"})
	actors := 2 + t.rng.IntN(3)
	for range pick(t.swarm, 15, 30, 60) {
		s := l.anyStep(actors)
		steps = append(steps, s)
		if err := t.play(s); err != nil {
			return steps, err
		}
	}
	return steps, t.conclude()
}

func (l locks) anyStep(actors int) step {
	s := step{at: l.rng.IntN(actors), other: l.rng.IntN(actors), nth: l.rng.IntN(6)}
	switch roll := l.rng.IntN(40); {
	case roll < 5:
		s.verb = verbSync
	case roll < 11:
		s.verb = verbHear
	case roll < 12:
		s.verb = verbCompact
	case roll < 13:
		s.verb = verbRestart
	case roll < 15 && l.skews:
		s.verb, s.skew = verbSkew, pick(l.swarm, 0, time.Hour, -time.Hour)
	case roll < 17 && l.meddles:
		s.verb, s.edits = verbSettle, []api.Edit{{Op: pick(l.swarm, opRetry, opDiscard), Key: l.key(s.nth)}}
	default:
		o := l.outlookOf(l.actors[s.at])
		for i := range min(l.keys, pick(l.swarm, 1, 1, 2)) {
			s.edits = append(s.edits, l.anyEdit(o, l.key(s.nth+i)))
		}
	}
	return s
}

func (l locks) key(n int) string { return fmt.Sprintf("%s%02d", contested, n%l.keys) }

// anyEdit takes a free lock, and mostly releases one that is held. Otherwise it renews it.
func (l locks) anyEdit(o outlook, key string) api.Edit {
	e := api.Edit{Op: api.Put, Key: key, Doc: body{"a": []byte(l.token())}.json(), TTL: pick(l.swarm, l.ttls...)}
	current := o.answer(key)
	if current.Doc != "" && l.oneIn(4) {
		e.Op = pick(l.swarm, api.Put, api.Patch)
	} else if current.Doc != "" {
		e = api.Edit{Op: api.Delete, Key: key}
	}
	if !l.meddles || !l.oneIn(8) {
		e.IfMatch, e.IfAbsent = api.Condition(current.Version), current.Doc == ""
	}
	return e
}
