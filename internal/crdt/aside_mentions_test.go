package crdt

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestMentionsAreEnoughToTellWhichValuesAreUnreplaced(t *testing.T) {
	const own, rival, waverer, bystander = 0x1111_1111_1111, 0x2222_2222_2222, 0x3333_3333_3333, 0x4444_4444_4444
	entry := func(kind Kind, p Path, by clock.WriterID, names ...clock.Dot) Entry {
		return Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: Path("").Member(string(p)), Kind: kind, Writer: by, Seq: 5, CausalContext: names}
	}
	ours := clock.Dot{Writer: own, Seq: 5}
	doc := Doc{Key: "k", Encoded: layers{
		{entry(Value, "a", own), entry(Value, "b", own), entry(Value, "b", bystander), entry(Value, "c", own)},
		{entry(Value, "a", rival, ours), entry(Value, "c", waverer, ours)},
		{entry(Removal, "c", waverer, clock.Dot{Writer: waverer, Seq: 5})},
	}}
	backlogs, cut := Backlogs{own: {{Writer: own, To: 9}}}, clock.Vector{own: 9}
	all, err := doc.Decoded()
	some := NewMentions([]clock.WriterID{own}).Of(doc).Entries
	got, want := backlogs.Unreplaced(nil, some, some, cut), backlogs.Unreplaced(nil, all.Entries, all.Entries, cut)
	if err != nil || len(some) != 6 || len(want) != 2 || !slices.EqualFunc(got, want, func(a, b Entry) bool { return CompareSlot(&a, &b) == 0 }) {
		t.Errorf("of %d entries, %v are unreplaced; want %v (%v)", len(some), got, want, err)
	}
	if none := NewMentions([]clock.WriterID{0x5555_5555_5555}).Of(doc); len(none.Entries) > 0 {
		t.Errorf("a stranger is mentioned in %v", none.Entries)
	}
}
