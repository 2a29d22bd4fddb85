package crdt

import (
	"strings"
	"testing"
)

func TestARetriedFieldsNameLeavesWithItsDocument(t *testing.T) {
	const (
		listed = `
			1 put {}
			heal
			1 delete
			3 patch {"secret-a":1,"secret-b":{"secret-c":"in"}}
			3 increment {"secret-n":4}
			heal
			1 retry
			`
		// Only 1 goes on, so others may yet retry the entry.
		erased = `
			1 pools
			1 pools
			1 has-erased secret
			`
		deleted = listed + "1 delete" + erased
	)
	playWithEpochs(t, map[string]string{
		"and a late twin goes too":           deleted + "2 retry\nheal" + erased + `heal => nothing`,
		"and so do two, one after the other": deleted + "2 retry\n1 hears 2" + erased + "4 retry\nheal" + erased + `heal => nothing`,
		"if a client had removed it before":  listed + `1 patch {"secret-b":null}` + "\n1 delete" + erased + "2 retry\nheal" + erased + `heal => nothing`,
		"and the key has another document":   deleted + `1 put {"secret-a":2}` + "\nepochs at 1\n2 retry\n" + `heal => {"secret-a":2}`,
		"and an edit of the late twin raced": deleted + "2 retry\n" + `2 patch {"late":1}` + "\n" + `heal => deleted 2 {"late":1}`,
		"and a claim follows the twin's end": deleted + "2 retry\n" + `1 claim-put {"new":1}` + "\n" + `heal => {"new":1}`,
		"though it had only increments": `
			1 put {}
			heal
			1 delete
			3 increment {"secret-n":4}
			heal
			1 retry
			1 delete` + erased + `
			2 retry
			1 claim-put {"new":1}
			heal => {"new":1}`,
	})
}

func TestHashesDoNotMultiplyADeepPath(t *testing.T) {
	for size := range 20 {
		p := Path(strings.Repeat("\x00"+strings.Repeat("a", size), 60))
		if got := len(p.hashed()); 2*got > 7*len(p) {
			t.Errorf("a path of %d bytes takes %d", len(p), got)
		}
	}
}
