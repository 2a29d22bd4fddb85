package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func newFleet(t *testing.T, size int) []*depot {
	names := make([]string, size)
	for i := range names {
		names[i] = fmt.Sprintf("d%02d", i)
	}
	s := newSwarm(t, names...)
	if s[0].world.Run(10 * time.Second); len(s[0].members.VoterNames()) < size {
		s[0].compactNow()
		awaitCurrent(s...)
	}
	return s
}

func awaitCounted(swarm ...*depot) {
	swarm[0].t.Helper()
	swarm[0].world.Await("their votes count", time.Minute, swarm, func(d *depot) bool {
		return d.state == api.StateCurrent && !d.Status(false).Compaction.Uncounted
	})
}

func TestATenthRestartAtATimeWhileNearlyHalfAreAway(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 20)
	present, away := s[:11], s[11:]
	for _, d := range away {
		d.node.Crash()
	}
	s[0].world.Run(time.Minute)
	for batch := range slices.Chunk(present, 2) {
		for _, d := range batch {
			d.restartOn(d.disk)
		}
		awaitCounted(batch...)
		must(t, batch[0].tryToCompact()) // a node that has only just started must keep the marks too
	}
	if len(s[0].members.VoterNames()) != len(s) {
		t.Errorf("the voters are %v", s[0].members.VoterNames())
	}

	for _, d := range away[1:] {
		d.restartOn(d.disk)
	}
	awaitCounted(slices.Concat(present, away[1:])...)
	s[0].await("no seat is suspended", func() bool { return s[0].Status(false).Compaction.Suspended == 0 })
}

func TestSuspendingSeatsLetsNoMinorityCompact(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 12)
	for _, present := range []int{7, 6} {
		split(s[:present]...)
		s[0].world.Run(time.Minute)
	}
	if err := s[0].tryToCompact(); !errors.Is(err, compact.ErrNoQuorum) || s[0].Status(false).Compaction.Suspended == 0 {
		t.Errorf("half of the voters answer %v, and have %+v", err, s[0].Status(false).Compaction)
	}
}

// Only one voter is on both sides, and it forgets the first side's epoch.
func TestSuspendedVotersMakeNoSecondSuccessorThoughTheyAreVouchedFor(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 13)
	first, both, second := s[:6], s[6], s[7:]
	split(second...)
	both.world.Run(time.Minute)
	old := both.disk.Clone()
	split(first...)
	for _, d := range second {
		must(t, d.Front().Vouch(t.Context(), d.node.Name))
	}
	both.world.Run(30 * time.Second)
	both.increment("second")
	secondErr := both.tryToCompact()

	both.node.Crash()
	split(second...)
	both.restartOn(old)
	first[0].increment("first")
	both.world.Run(30 * time.Second)
	if firstErr := first[0].tryToCompact(); firstErr != nil || !errors.Is(secondErr, compact.ErrNoQuorum) {
		t.Fatalf("the side that kept its seats answers %v, and the other %v", firstErr, secondErr)
	}
	both.world.Heal()
	awaitCurrent(s...)
}

func TestAVoterOnANewDiskSaysSoUntilItsVoteCounts(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, restarted, replaced := s[0], s[2], s[3]
	seats := func() (list []string) {
		for _, m := range a.Members() {
			list = append(list, fmt.Sprint(m.Seat, " ", m.Restored))
		}
		return list
	}
	s[4].node.Crash()
	restarted.restartOn(restarted.disk)
	replaced.restartOn(memfs.New(2))
	for range 2 {
		awaitCurrent(s[:4]...)
		a.world.Run(time.Minute)
		if got := seats(); !slices.Equal(got[1:4], []string{"sure false", "unsure false", "unsure true"}) || !replaced.Status(false).Compaction.Uncounted {
			t.Fatalf("the seats are %q", got)
		}
		replaced.restartOn(replaced.disk)
	}
	must(t, a.Front().Vouch(t.Context(), "c"))
	a.await("it has recovered", func() bool { return seats()[3] == "sure false" })
}

func TestStatusNamesTheDepotsThatHoldTheFormatBack(t *testing.T) {
	t.Parallel()
	list := roster.Roster{{Name: "a", Writer: 1, Format: 9}, {Name: "b", Writer: 2, Format: 8}, {Name: "c", Writer: 3, Format: 8, Removed: true}, {Name: "d"}}
	if got := list.Lacking(9); !slices.Equal(got, []string{"b"}) {
		t.Errorf("it names %q", got)
	}
}
