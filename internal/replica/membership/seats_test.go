package membership

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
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
