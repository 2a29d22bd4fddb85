package aside

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// withOneSegment is a depot that has a list of its own, which no other disk is known to have.
func withOneSegment(t *testing.T, st stage, members ...Member) (*Aside, *duty) {
	folder, err := segment.Open(memfs.New(1), "a")
	if err != nil {
		t.Fatal(err)
	}
	a := &Aside{name: "a", folder: folder, members: members}
	a.catalog.init()
	e, err := a.write(a.Superseded(), segment.Content{Values: []segment.Value{{Key: "k", Field: "/f", Value: "1"}}}, st)
	if err != nil {
		t.Fatal(err)
	}
	return a, &duty{record: &record{List: a.Superseded(), segments: []entry{e}}}
}

func TestALeafWaitsForNoPartOfItsOwnList(t *testing.T) {
	a, d := withOneSegment(t, owed, Member{Name: "a", Removed: true}, Member{Name: "b", InTouch: true})
	d.keepers, d.segments = []string{"b"}, append(d.segments, entry{id: segment.IDOf([]byte("later")), stage: owed})
	a.node.IsLeaf, a.duties = true, []*duty{d}
	var st Assessment
	a.noteFetched(true)
	if a.assess(d, time.Time{}, true, &st); !a.fetched || len(st.Alarms) > 0 {
		t.Errorf("it is still fetching, or has the alarms %v", st.Alarms)
	}
}

func TestLapsedValuesWaitForNoDepotThatCannotTakeACopy(t *testing.T) {
	a, d := withOneSegment(t, waiting, Member{Name: "a"}, Member{Name: "b", InTouch: true}, Member{Name: "c", InTouch: true})
	id := d.segments[0].id
	a.host = simnet.NewWorld(1, simnet.Config{}).AddNode("a", "a:1")
	a.needed, d.keepers = 3, []string{"b"}
	d.reports = map[string]*report{"b": {has: map[segment.ID]bool{id: true}}, "c": {troubledSince: a.host.Now()}}
	for reason, want := range map[string]bool{api.ReasonLapsed: true, api.ReasonSuperseded: false} {
		if d.Reason = reason; a.isKept(d, id) != want {
			t.Errorf("%s values count as kept: %v", reason, !want)
		}
	}
}
