package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Its client may have named a time of day.
func TestADeadlineFromFormat8IsNotMadeEarlierInFormat9(t *testing.T) {
	for format, wantsMoving := range map[epoch.Format]bool{epoch.Format8: false, epoch.Format9: true} {
		by := Author{Dot: clock.Dot{Writer: 1, Seq: 1}, Time: day, Unsure: true}
		entries, err := NewChange(false).Edit("k", Resolve(nil, Committed{}.In(format, nil)), Edit{op: Put, TTL: day}, by)
		if err != nil {
			t.Fatal(err)
		}
		by.Seq, by.Unsure = 2, false
		isOwn, wasFast := func(clock.WriterID) bool { return true }, func(clock.Dot) Slowness { return Slowness{Known: -minute} }
		if moved := NewChange(false).Postpone("k", Resolve(entries, Committed{1: 1}), isOwn, wasFast, by); (len(moved) > 0) != wantsMoving {
			t.Errorf("for a deadline from format %d, the depot wrote %+v", format, moved)
		}
	}
}
