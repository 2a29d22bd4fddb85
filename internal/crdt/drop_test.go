package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestADepotFindsADroppedValueUnlessItKnowsWhatReplacedIt(t *testing.T) {
	doc := clock.Dot{Writer: 9, Seq: 1}
	own := Entry{Incarnation: doc, Path: "\x00a", Kind: Value, Writer: 1, Seq: 15, Value: "1"}
	folded := []Entry{{Incarnation: doc, Path: own.Path, Kind: Value, Writer: 2, Seq: 1, Time: 5, Value: "2"}}
	removal := Entry{Incarnation: doc, Path: own.Path, Kind: Removal, Writer: 3, Seq: 1, CausalContext: []clock.Dot{own.Dot()}}
	mayFall := removal
	mayFall.Guarded = true
	for name, c := range map[string]struct {
		other Entry
		want  int
	}{
		"a removal that saw it":                   {removal, 0},
		"one that may yet fall":                   {mayFall, 1},
		"a claim in the backlog":                  {Entry{Kind: Claim, Guarded: true, Writer: 1, Tag: 16, Seq: 16}, 0},
		"an earlier claim, extended after it all": {Entry{Kind: Claim, Guarded: true, Writer: 1, Tag: 5, Seq: 25}, 1},
	} {
		backlogs := Backlogs{1: {{Writer: 1, From: 10, To: 20}}}
		if found := backlogs.Dropped(nil, Squash([]Entry{own, c.other}), folded); len(found) != c.want {
			t.Errorf("beside %s, it finds %v", name, found)
		}
	}
}
