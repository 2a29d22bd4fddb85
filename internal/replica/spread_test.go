package replica

import (
	"fmt"
	"testing"
	"time"
)

func (d *depot) hasSpread(subject string) (held bool) {
	d.t.Helper()
	answered := false
	d.AwaitSpread(subject, func(h bool) { held, answered = h, true })
	d.await("the wait ends", func() bool { return answered })
	return held
}

// The power fails everywhere at the moment of the answer, and the remover never starts again.
func TestARemovalThatHasSpreadOutlastsItsRemover(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"a", "e"} {
		s := newSwarm(t, "a", "b", "c", "d", "e")
		must(t, s[0].remove(subject))
		if !s[0].hasSpread(subject) {
			t.Fatalf("the removal of %s did not spread in a sound swarm", subject)
		}
		for _, d := range s {
			d.node.Crash()
			d.disk.Crash()
		}
		for _, d := range s[1:4] {
			d.seed = s[1]
			d.start()
		}
		s[1].await("the others have the removal", func() bool { return s[1].members.List().Find(subject).Removed })
	}
}

func TestARemovalHasNotSpreadIfItsRemoverWasShutOutFirst(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, b := s[0], s[1]
	s[2].node.Crash()
	split(b)
	must(t, b.Front().RemoveMember(t.Context(), "c", true))
	must(t, a.remove("b"))
	a.world.Run(5 * time.Second)
	a.world.Heal()
	b.await("it is turned away", b.mesh.Removed)
	if b.hasSpread("c") || a.members.List().Find("c").Removed {
		t.Error("the removal counts as spread")
	}
}

func TestADepotThatIsLeavingIsNoSecondCopyOfARemoval(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, b := s[0], s[1]
	_, err := s[3].Front().BeginRemoval(t.Context(), "b")
	must(t, err)
	a.world.Run(5 * time.Second)
	split(s[:3]...)
	must(t, a.Front().Revoke(t.Context(), "c", "ab"))
	if a.hasSpread("c") || !b.members.List().Find("c").Revoked["ab"] {
		t.Error("the word of a leaver or of the subject counted, or neither was reached")
	}
	a.world.Heal()
	awaitCurrent(s...)
	if !a.hasSpread("c") {
		t.Error("it did not spread once the others were back")
	}
}

// A depot that has removed itself takes being turned away as word of that.
func TestANodeHasARemovalOnDiskBeforeItActsOnIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	for i, d := range s[1:] {
		name := fmt.Sprint("stolen", i)
		must(t, s[0].Front().BarName(t.Context(), name))
		d.await("it has the removal", func() bool { return d.members.List().Find(name).Removed })
		d.node.Crash()
		d.disk.Crash()
		if d.start(); !d.members.List().Find(name).Removed {
			t.Errorf("%s has lost the removal with its power", d.node.Name)
		}
		awaitCurrent(s...)
	}
}
