package leafsim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestALeafInheritsADepotsFolderAndNotItsBackup(t *testing.T) {
	for _, story := range []string{"folder", "backup", "folder that began as a backup"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			s := found(t, 4)
			closed := s.hubs[3]
			list := closed.r.Aside().Superseded()
			s.must(closed.r.Aside().Add(list, []segment.Value{{Key: "k", Field: "/a", Value: "1", Keep: time.Hour}}))
			if story == "folder that began as a backup" {
				s.must(segment.SaveSeed(closed.disk, closed.Name))
				closed.restart()
			}
			s.Run(time.Minute)
			s.must(s.hubs[0].r.Front().RemoveMember(ctx, closed.Name, true))
			closed.stop(false)
			s.hubs = s.hubs[:3]
			ship := s.addLeaf("ship", simnet.LEO, 0)
			if ship.disk, ship.origin = closed.disk.Clone(), catchup.Copied; story == "backup" {
				s.must(segment.SaveSeed(ship.disk, closed.Name))
			}
			s.converge()
			s.Run(time.Minute)
			page, err := result(s, func(done func(aside.Page, error)) {
				ship.r.Aside().Page(ship.r.Aside().Superseded(), aside.Query{Limit: 10}, done)
			})
			if s.must(err); (len(page.Values) == 1) != (story != "backup") {
				s.fatalf("the leaf lists %+v as its own", page.Values)
			}
		})
	}
}
