package derived

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAStallOfTheMachineDoesNotEndACheapPage(t *testing.T) {
	s, err := newSearch(api.Search{Where: []byte(`{"held":true}`), Limit: 100})
	if err != nil {
		t.Fatal(err)
	}
	s.matching = 10 * maxPageTime
	doc := api.Doc{Key: "a", Doc: []byte(`{"held":true}`)}
	if finished, err := s.examine(t.Context(), doc); finished || err != nil {
		t.Errorf("the page ended after one document (%v)", err)
	}
	s.work = maxPageWork / 2
	if finished, _ := s.examine(t.Context(), doc); !finished {
		t.Error("a slow and costly page went on")
	}
}
