package derived

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestAStallOfTheMachineDoesNotEndACheapPage(t *testing.T) {
	stalled := &turn{began: time.Now().Add(-10 * maxPageTime)}
	s, err := newSearch(t.Context(), stalled, api.Search{Where: []byte(`{"held":true}`), Limit: 100})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.matches("a", []byte(`{"held":true}`), 0); s.isFinished() || err != nil {
		t.Errorf("the page ended after one document (%v)", err)
	}
	if stalled.work = maxPageWork / 2; !s.isFinished() {
		t.Error("a slow and costly page went on")
	}
}
