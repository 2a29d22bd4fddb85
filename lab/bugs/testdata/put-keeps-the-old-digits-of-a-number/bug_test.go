package crdt

import "testing"

func TestAPutKeepsItsDigits(t *testing.T) {
	playStories(t, map[string]string{"alone": `
		1 put {"price":1.5}
		heal
		2 put {"price":1.50}
		heal => {"price":1.50}`,
	})
}
