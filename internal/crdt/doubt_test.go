package crdt

import "testing"

// One of the two clocks that an epoch could read was an hour behind the other.
func TestAFoldInDoubtLeavesTimestampsForTheNext(t *testing.T) {
	o := newOutage(t, `{"status":"idle"}`, false, 0)
	then := o.now
	o.now += 10 * minute
	o.writeFor(o.away, Patch, `{"status":"earlier"}`, false, 0)
	o.now += 40 * minute
	o.writeFor(o.home, Patch, `{"status":"later"}`, false, 0)

	var folder Folder
	at := &Folding{Parent: o.newest.cut, Cut: o.home.clock, Time: then, Doubt: 60 * minute}
	folded, err := folder.Fold("k", nil, o.home.entries("k"), at, nil)
	if err != nil {
		t.Fatal(err)
	}
	if !folded.Unsettled {
		t.Error("the next fold will not look at the document, though it may be the later clock that was wrong")
	}
	late := o.away.overlay.without(func(e Entry) bool { return e.Writer != o.away.writer })["k"]
	if got := Resolve(Join(nil, folded.Entries, late), Committed(o.home.clock)).JSON(); string(got) != `{"status":"later"}` {
		t.Errorf("the document is %s", got)
	}
}
