package superseded

import "testing"

func TestWordThatWasOnItsWayDoesNotConfirmACopy(t *testing.T) {
	var h hearsay
	keeper := holding{"edition", "oslo"}
	earlier := h.expect(keeper)
	since, end := h.doubt()
	known := func() bool {
		_, known := h.of(keeper.id, keeper.depot, since)
		return known
	}
	if earlier(7); known() {
		t.Error("it goes by the answer to an earlier question")
	}
	if h.overhear(keeper, 7); known() {
		t.Error("it goes by word of unknown age")
	}
	if h.expect(keeper)(7); !known() {
		t.Error("it ignores a fresh answer")
	}
	if !h.overhear(keeper, 8) || known() {
		t.Error("it keeps an answer that later word has put in doubt, and so does not ask again")
	}
	if end(); !h.overhear(keeper, 9) || !known() {
		t.Error("it still doubts")
	}
}

func TestOneConfirmationDoesNotUndoAnother(t *testing.T) {
	var h hearsay
	oslo, bergen := holding{"edition", "oslo"}, holding{"edition", "bergen"}
	first, _ := h.doubt()
	h.expect(oslo)(7)
	underWay := h.expect(bergen)
	second, _ := h.doubt()
	underWay(7)
	for _, keeper := range []holding{oslo, bergen} {
		for since, want := range map[int]bool{0: true, first: true, second: false} {
			if _, known := h.of(keeper.id, keeper.depot, since); known != want {
				t.Errorf("since doubt %d, does the word of %s count? %v", since, keeper.depot, known)
			}
		}
	}
}

func TestAnAnswerThatHasBeenOvertakenDoesNotSayThatACopyIsShort(t *testing.T) {
	l, owner := &List{cfg: Config{Name: "bergen"}}, holding{"edition", "oslo"}
	e := edition{owner: "oslo", id: "edition", serial: 8}
	for _, wanted := range []uint64{7, 8} {
		l.heard.expect(owner)(7)
		if l.heard.compare(owner, 7, wanted); l.saidToLack(survey{}, e, "oslo") != (wanted == 8) {
			t.Errorf("it said 7 when %d were wanted. Is it taken to lack some? %v", wanted, wanted != 8)
		}
	}
}
