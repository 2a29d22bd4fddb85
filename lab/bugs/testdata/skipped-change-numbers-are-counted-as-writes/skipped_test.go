package store_test

import (
	"testing"
	"testing/synctest"
)

// A slow write is overtaken, and so skips some change numbers. Damage then takes an earlier write.
func TestBugALossCountsOnlyWritesThatWereMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const notes = 200
		d := newDepot(t, 1)
		d.putNotes(0, notes)
		finish := d.startSlowWrite("wide")
		noError(t, d.increment("other"))
		noError(t, finish())
		d.zeroBlockOf(d.lastFile("log/"), notes/2)
		d.zeroBlockOf(d.lastFile(".mirror"), notes/2)
		d.crash()
		if loss, made := d.onlyLoss(), uint64(notes+2+slowSteps); loss.Lost+loss.Stranded > made {
			t.Errorf("%d writes were made, and the loss counts %d lost and %d stranded", made, loss.Lost, loss.Stranded)
		}
	})
}
