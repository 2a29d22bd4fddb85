package crdt

import (
	"errors"
	"testing"
)

func TestADiscardedClaimDoesNotStandAgain(t *testing.T) {
	playStory(t, `
		1 claim-put {"by":1}
		2 claim-put {"by":2}
		2 hears 1
		2 discard
		1 claim-delete
		heal => nothing`)
}

func TestAWriteThatMayYetTakeEffectIsNotDiscarded(t *testing.T) {
	for before, claim := range map[string]Op{`{"price":500}`: Delete, "": Put} {
		o := newOutage(t, before, false, 0)
		o.mustClaim(o.home, claim, `{}`)
		o.must(o.away, Patch, `{"price":5}`)
		o.sync(o.away, o.home)
		for _, want := range []error{ErrMayTakeEffect, nil} {
			s := o.home.state()
			if err := s.CheckDiscard(&s.Quarantine()[0]); !errors.Is(err, want) {
				t.Errorf("on epoch %d, the discard of %s gets %v", o.home.epoch.number, describe(s), err)
			}
			o.compact(o.home)
		}
	}
}
