package replica

import (
	"testing"
	"time"
)

func TestUpkeepIsPutOffOnlyForSoLong(t *testing.T) {
	t.Parallel()
	var u rush
	began := time.Unix(1, 0)
	for _, step := range []struct {
		at            time.Duration
		isOn, putsOff bool
	}{
		{0, true, true},
		{maxUpkeepDelay - time.Second, true, true},
		{maxUpkeepDelay, true, false},
		{2 * maxUpkeepDelay, true, false},
		{2*maxUpkeepDelay + time.Second, false, false},
		{2*maxUpkeepDelay + 2*time.Second, true, true},
	} {
		if u.note(step.isOn, began.Add(step.at)); u.putsOff.Load() != step.putsOff {
			t.Errorf("%+v: got the opposite", step)
		}
	}
}
