package revert

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestWhatAnOlderReleaseMayHaveWrittenForALeafNeedsTheFlag(t *testing.T) {
	claim := &api.Doc{Key: "crane/7", Doc: []byte(`{}`), Authors: []api.Author{{Act: api.Created, Node: "oslo"}}, History: &api.History{Whole: true}}
	for leaves, want := range map[bool]Action{false: Unsure, true: Delete} {
		plan := Mistake{Node: "oslo", Unmarked: true, Leaves: leaves}.Plan(nil, &Live{Doc: claim, OnBackupsEpoch: true})
		if len(plan.Steps) != 1 || plan.Steps[0].Action != want || (plan.Edit != nil) != leaves {
			t.Errorf("with --leaves=%v the plan is %+v", leaves, plan)
		}
	}
}
