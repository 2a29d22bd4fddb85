package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestADepotFindsADroppedValueUnlessItKnowsWhatReplacedIt(t *testing.T) {
	doc := clock.Dot{Writer: 9, Seq: 1}
	own := Entry{Incarnation: doc, Path: "\x00a", Kind: Value, Writer: 1, Seq: 15, Value: "1"}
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
		held := Squash([]Entry{own, c.other})
		if found := backlogs.Unreplaced(nil, held, held, clock.Vector{1: 20}); len(found) != c.want {
			t.Errorf("beside %s, it finds %v", name, found)
		}
	}
}

func TestProgressCoversAClockAndLittleMore(t *testing.T) {
	var cuts *Cuts
	for _, cut := range []clock.Vector{{1: 5000, 3: 7}, {1: 5000, 2: 3000, 3: 7}, {1: 9000, 2: 9000, 3: 7}} {
		cuts = cuts.Then(cut, nil)
	}
	for seq := clock.Seq(0); seq <= 9000; seq += 25 {
		for _, w := range []clock.WriterID{1, 2} {
			got := cuts.ClockAt(cuts.ProgressOf(clock.Vector{w: seq, 3: 99}))
			if len(got) != 2 || got[w] < seq || got[w] > seq+7 {
				t.Fatalf("change %d of writer %d comes back as %v", seq, w, got)
			}
		}
	}
	if got := cuts.ClockAt(cuts.ProgressOf(clock.Vector{1: 9001})); len(got) > 0 {
		t.Errorf("a change past the latest cut comes back as %v", got)
	}
}
