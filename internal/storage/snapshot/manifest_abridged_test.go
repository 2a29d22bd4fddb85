package snapshot

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestAnAbridgedManifestDoesNotGrowWithTheSwarmsAge(t *testing.T) {
	const writers, hoursAway = 600, 3
	epochs := []*Manifest{{Cut: clock.Vector{}}}
	for range 100 {
		parent := epochs[len(epochs)-1]
		cut := parent.Cut.Clone()
		for w := range clock.WriterID(writers) {
			cut[w+1] += 180_000
		}
		epochs = append(epochs, &Manifest{Format: NewestFormat, Number: parent.Number + 1, Cut: cut, Cuts: parent.Cuts.Then(cut, nil)})
	}
	for _, age := range []int{4, 100} {
		base, m := epochs[age-hoursAway], epochs[age]
		abridged := m.Abridge(base.Held())
		if string(base.Complete(abridged)) != string(m.Encode()) {
			t.Errorf("at age %d it was completed wrongly", age)
		}
		if most := writers * (13 + 3*hoursAway); len(abridged) > most {
			t.Errorf("at age %d it has %d bytes, and may have %d", age, len(abridged), most)
		}
	}
}
