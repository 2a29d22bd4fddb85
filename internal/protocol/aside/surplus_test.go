package aside

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestOnlyWhatNoFoldDroppedIsASurplusAndOnlyOnceAllThatIsKnown(t *testing.T) {
	value := func(key string, details segment.Beaten) segment.Value {
		return segment.Value{Key: key, Field: "/a~1b/c", Value: "1", Change: clock.Dot{Writer: 1, Seq: 2}, Details: details.Encode()}
	}
	tally := func(key string) crdt.Tally {
		return crdt.TallyOf(key, &crdt.Conflict{Path: crdt.Path("").Member("a/b").Member("c"), Dot: clock.Dot{Writer: 1, Seq: 2}})
	}
	surplus := &store.Surplus{Epoch: 5, Backlogs: []crdt.Backlog{{Dropped: tally("lost").Plus(tally("lost too"))}}}
	found, spooled, withdrawn := segment.Beaten{Epoch: 5}, segment.Beaten{}, segment.Beaten{Incarnation: clock.Dot{Writer: 1, Seq: 1}}
	values := []segment.Value{
		value("lost", found), value("lost too", found), value("overwritten", found), value("withdrawn", found),
		value("withdrawn", withdrawn), value("lost", spooled), value("lost", spooled),
	}
	if _, isKnown := needlessAmong(slices.Clone(values), surplus); isKnown {
		t.Error("the surplus is known while a custodian has yet to add a value")
	}
	if needless, isKnown := needlessAmong(append(values, value("lost too", spooled)), surplus); !isKnown || len(needless) != 1 || needless[0].Key != "overwritten" {
		t.Errorf("it finds %+v, and is sure: %t", needless, isKnown)
	}
}

func TestARewriteNeverLeavesAValueToOneOfTwoSearches(t *testing.T) {
	for _, searches := range [][2]uint64{{1, 2}, {1, 0}, {0, 1}, {1, 1}} {
		var values []segment.Value
		for _, search := range searches {
			values = append(values, segment.Value{Key: "k", Field: "/a", Value: "1", Details: segment.Beaten{Epoch: 5, Search: search}.Encode()})
		}
		kept := distinct(List{Reason: api.ReasonSuperseded}, values)
		needless := listedOnlyBy(kept, func(b segment.Beaten) bool { return b.Search == 1 })
		if len(kept) != 1 || len(needless) > 0 != (searches == [2]uint64{1, 1}) {
			t.Errorf("of the copies of searches %v it keeps %+v, and only the first search has listed %+v", searches, kept, needless)
		}
	}
}
