package crdt

import "testing"

func TestARetriedSetKeepsTheIncrementsThatItHadNotSeen(t *testing.T) {
	const lost = `
		only format10
		1 increment {"n":7}
		heal
		1 claim-patch {"by":1}
		2 claim-patch {"by":2,"n":100}
		2 increment {"n":-2}
		heal`
	playStories(t, map[string]string{
		"at once": lost + `
			1 retry
			heal => {"by":2,"n":98}`,
		"after an epoch has summed them": lost + `
			1 pools
			1 retry
			1 pools
			heal => {"by":2,"n":98}`,
		"at two depots": lost + `
			1 retry
			2 increment {"n":-3}
			2 retry
			heal => {"by":2,"n":95}`,
		"but not those that another set has taken": lost + `
			1 patch {"n":50}
			1 increment {"n":-3}
			1 retry
			heal => {"by":2,"n":97}`,
	})
}

func TestARetriedSetTakesTheCopyOfAnIncrementThatItHadSeen(t *testing.T) {
	for _, between := range []string{"heal", "1 pools"} {
		playStory(t, `
			1 put {"n":20}
			heal
			1 claim-patch {"by":1}
			2 claim-increment {"by":1,"n":-5}
			2 claim-patch {"n":100}
			heal
			`+between+`
			1 retry
			`+between+`
			1 retry
			heal => {"by":2,"n":100}`)
	}
}
