package crdt

import (
	"strings"
	"testing"
)

func TestBugAnOverwrittenValueStaysAwayInABusyField(t *testing.T) {
	s := newSwarm(t, 1, maxRivalsNamed+3)
	overwriter, newcomer, laggard, rest := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3:]
	s.must(overwriter, Put, `{}`)
	inTurn := func(r *replica, bodies ...string) {
		s.sync(overwriter, r)
		for _, body := range bodies {
			s.must(r, Patch, body)
		}
		s.sync(r, overwriter)
	}
	for _, r := range rest {
		inTurn(r, `{"a":"first"}`)
		s.must(overwriter, Patch, `{"a":"over"}`)
	}
	s.sync(overwriter, laggard)
	for _, r := range rest {
		inTurn(r, `{"a":"second"}`, `{"a":null}`)
	}
	inTurn(newcomer, `{"a":"new"}`)
	s.must(overwriter, Patch, `{"a":"over again"}`)
	s.must(overwriter, Patch, `{"a":null}`)
	s.send(overwriter, laggard, overwriter.writer, true)
	if doc := string(laggard.state().JSON()); strings.Contains(doc, "first") {
		t.Errorf("the overwritten value is back: %s", doc)
	}
}
