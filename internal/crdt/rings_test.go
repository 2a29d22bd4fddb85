package crdt

import "testing"

func TestRetriesInOppositeOrdersLoseNoValue(t *testing.T) {
	const (
		deleted  = "1 put {}\nheal\n1 delete\n"
		opposite = `
			heal
			1 retry
			epochs at 1
			1 retry
			epochs at 1
			2 retry last
			epochs at 2
			2 retry
			epochs at 2
			`
		plain = deleted + `3 patch {"x":3}` + "\n" + `4 patch {"x":4}`
	)
	playWithEpochs(t, map[string]string{
		"two values":              plain + opposite + `heal => conflict /x=4; {"x":3}`,
		"equal values":            deleted + `3 patch {"x":3}` + "\n" + `4 patch {"x":3}` + opposite + `heal => {"x":3}`,
		"an object and a value":   deleted + `3 patch {"x":{"y":3}}` + "\n" + `4 patch {"x":4}` + opposite + `heal => conflict /x=4; {"x":{"y":3}}`,
		"a delete holds for both": plain + opposite + "1 delete\n" + `heal => deleted 2 {"x":3}`,
		"one order is no ring": plain + `
			heal
			1 retry
			1 retry
			epochs at 1
			2 retry
			epochs at 2
			heal => {"x":4}`,
		"a set in between": plain + `
			heal
			1 retry
			1 patch {"x":9}
			epochs at 1
			1 retry
			epochs at 1
			2 retry last
			2 retry
			epochs at 2
			heal => conflict /x=4; {"x":3}`,
		"a single retry in between": deleted + `
			2 patch {"x":2}
			3 patch {"x":3}
			4 patch {"x":4}
			heal
			1 retry
			1 retry
			epochs at 1
			1 retry
			2 retry last
			2 retry
			epochs at 2
			heal => conflict /x=4; {"x":2}`,
		"a set that was heard without the copy that it replaced": deleted + `
			3 patch {"x":3}
			1 put {}
			heal
			1 retry
			4 hears 1
			4 patch {"x":9}
			2 overhears 4
			2 retry
			epochs at 2
			heal => {"x":3}`,
		"three depots": deleted + `
			2 patch {"x":2}
			3 patch {"x":3}
			4 patch {"x":4}
			heal
			1 retry
			1 retry
			2 retry last-but-one
			2 retry last
			3 retry last
			3 retry
			epochs at 3
			heal => conflict /x=3; conflict /x=4; {"x":2}`,
	})
}
