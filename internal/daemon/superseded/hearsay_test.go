package superseded

import "testing"

func TestWordThatWasOnItsWayDoesNotConfirmACopy(t *testing.T) {
	var h hearsay
	keeper := holding{"edition", "oslo"}
	known := func() bool {
		_, known := h.of(keeper.id, keeper.depot)
		return known
	}
	earlier := h.expect(keeper)
	end := h.doubt()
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
	if end(); !h.overhear(keeper, 8) {
		t.Error("it still doubts")
	}
}
