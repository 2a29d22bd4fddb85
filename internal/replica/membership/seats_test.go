package membership

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Its copy is empty then, so no member seems to lack the new format.
func TestANodeThatCannotReadTheRosterProposesNoNewFormat(t *testing.T) {
	m := &Members{cfg: Config{NewestFormat: snapshot.NewestFormat}, manifest: &snapshot.Manifest{}, unread: true}
	m.manifest.Format = epoch.Format8
	if format := m.NextFormat(); format != epoch.Format8 {
		t.Errorf("it proposes format %d", format)
	}
}

func TestNoSeatIsSuspendedWhileItsDepotCanGoBackARelease(t *testing.T) {
	m := &Members{manifest: &snapshot.Manifest{}, list: roster.Roster{{Name: "away", Format: epoch.Format9}}}
	for format, want := range map[epoch.Format]bool{epoch.Format8: false, epoch.Format9: true} {
		if m.manifest.Format = format; m.HeedsMarks("away") != want {
			t.Errorf("in format %d, whether its seat may be marked is not %v", format, want)
		}
	}
}
