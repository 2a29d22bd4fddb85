package crdt

import "testing"

// The new document has met a concurrent one whose deadline has passed. But the old one's is later, and may yet stand.
func TestAFoldInDoubtExpiresNothingWhileADocumentMayComeBack(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.office, Put, `{}`, false, minute)
	o.writeFor(o.away, Put, `{}`, false, 10*minute)
	o.away.skew = day
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.heal()
	o.now += 2 * minute
	at := &Folding{Parent: o.newest.cut, Cut: o.home.clock, Verdicts: o.home.verdicts, Time: o.now, Doubt: day}
	folded := new(State).Fold(nil, o.home.entries("k"), at)
	if got := describe(Resolve(folded, Committed(at.Cut)).At(o.now)); got != `{"seen":true}` {
		t.Errorf("after the fold, a reader with the earlier time sees: %s", got)
	}
}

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
	folded, err := folder.Fold(nil, Doc{Key: "k", Entries: o.home.entries("k")}, at, nil)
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

func TestAFoldInDoubtGivesReasonsByTheAgreedTime(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, 10*minute)
	o.writeFor(o.home, Patch, `{"by":"home"}`, true, 0)
	o.writeFor(o.office, Patch, `{"by":"office"}`, true, 0)
	o.away.skew = day
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, false, 0)
	o.heal()
	at := &Folding{Parent: o.newest.cut, Cut: o.home.clock, Verdicts: o.home.verdicts, Time: o.now, Doubt: day}
	want := describe(o.home.state().At(o.now))
	if got := describe(Resolve(new(State).Fold(nil, o.home.entries("k"), at), Committed(at.Cut)).At(o.now)); got != want {
		t.Errorf("the fold changed\n\t%s\nto\n\t%s", want, got)
	}
}

func TestOneFoldInDoubtDoesNotKeepAnUnsureDeadlineForEver(t *testing.T) {
	const year = 365 * 24 * 3_600_000
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	entries, cut := o.away.entries("k"), o.away.clock
	for _, at := range []*Folding{
		{Cut: cut, Time: o.now, Doubt: year}, {Parent: cut, Cut: cut, Time: o.now}, {Parent: cut, Cut: cut, Time: o.now + bookedFor + clockSlack},
	} {
		entries = new(State).Fold(nil, entries, at)
	}
	if len(withoutEpitaph(entries)) > 0 {
		t.Errorf("the epoch keeps %+v", entries)
	}
}
