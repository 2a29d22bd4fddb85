package crdt

import "testing"

func TestARemovalHoldsThroughoutARing(t *testing.T) {
	const (
		listed = `
			1 put {}
			heal
			1 delete
			3 patch {"x":3}
			4 patch {"x":4}
			1 put {}
			heal
			2 retry last
			2 retry
			epochs at 2
			1 retry
			5 hears 1
			epochs at 1
			`
		epochs = "\nepochs at 1\n"
	)
	playWithEpochs(t, map[string]string{
		"of the last value":   listed + "1 retry" + epochs + `1 patch {"x":null}` + epochs + `heal => {}`,
		"between two retries": listed + `1 patch {"x":null}` + epochs + "1 retry" + epochs + `heal => {}`,
		"at a third depot":    listed + "1 retry\n" + `5 patch {"x":null}` + epochs + `heal => {}`,
	})
}

func TestWhatIsDoneToACopyHoldsIfItsRetryFalls(t *testing.T) {
	entries := map[string]struct{ story, left string }{
		"a delete loses": {`
			1 put {}
			heal
			2 patch {"cargo":"grain","o":{"x":1}}
			1 claim-patch {"by":1}
			3 claim-delete
			3 hears 2
			3 retry`, "lost-claim 3 {}; "},
		"an orphan lands": {`
			1 put {"by":1}
			2 hears 1
			2 patch {"cargo":"grain","o":{"x":1}}
			3 put {}
			3 overhears 2
			3 compact
			3 retry
			1 hears 2
			1 adopts
			1 compact`, ""},
	}
	stories := map[string]string{}
	for name, entry := range entries {
		for edit, want := range map[string]string{
			`patch {"cargo":null}`: `{"by":1,"o":{"x":1}}`,
			`patch {"o":null}`:     `{"by":1,"cargo":"grain"}`,
		} {
			stories[name+"/"+edit] = entry.story + "\n3 " + edit + "\nepochs at 1\nheal => " + entry.left + want
		}
	}
	stories["a set by a slow clock"] = entries["an orphan lands"].story + `
		3 skews -60000
		3 patch {"cargo":"salt"}
		epochs at 1
		heal => {"by":1,"cargo":"salt","o":{"x":1}}`
	stories["a removal waits with the rest of its write"] = entries["a delete loses"].story + `
		5 hears 3
		5 patch {"cargo":null}
		4 hears 2
		4 overhears 5
		4 shows {"cargo":"grain","o":{"x":1}}
		heal => lost-claim 3 {}; {"by":1,"o":{"x":1}}`
	playWithEpochs(t, stories)
}

// The farewell lies in the same group as the Settle of its own batch, whose number is also the original's.
func TestALostBatchThatRemovedACopyCanBeDiscarded(t *testing.T) {
	s := newSwarm(t, 1, 3)
	a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(a, Put, `{}`)
	s.heal()
	s.must(a, Delete, "")
	s.must(b, Patch, `{"x":1}`)
	s.must(b, Patch, `{"x":2}`)
	s.settle(c, "k", &s.heal().Quarantine()[0], true)
	s.heal()
	s.mustClaim(a, Patch, `{"by":1}`)
	_, _ = s.run(c, true, s.edit("k", Patch, `{"x":null,"z":3}`, false, 0), s.edit("k", Patch, `{"by":3}`, true, 0))
	s.settle(a, "k", &s.heal().Quarantine()[0], false)
	if got := describe(s.heal()); got != `{"by":1,"x":2}` {
		t.Errorf("got %s", got)
	}
}

// The set had seen the increment. Its retry is then removed, and so is the set. The first depot's clock is ahead, so the fold only sees the document cleared.
func TestAFoldDoesNotListWhatARetriedSetHadSeen(t *testing.T) {
	s := newSwarm(t, 1, 2)
	fast, away := s.replicas[0], s.replicas[1]
	s.must(fast, Put, `{}`)
	s.heal()
	_, _ = s.run(fast, false, s.edit("k", Patch, `{}`, false, 50_000))
	s.must(away, Increment, `{"n":1}`)
	s.must(away, Patch, `{"n":5}`)
	s.sync(away, fast)
	fast.skew = 55_000
	s.settle(fast, "k", &fast.state().At(s.now + fast.skew).Quarantine()[0], true)
	s.must(fast, Patch, `{"n":null}`)
	before := describe(fast.state().At(s.now + fast.skew))
	s.compact(fast)
	if after := describe(fast.state().At(s.now + fast.skew)); after != before {
		t.Errorf("the fold changed %s to %s", before, after)
	}
}

// An increment is taken away only by the set that stands. Here that is b's, which had seen neither the increment nor its copy.
func TestABeatenSetDoesNotTakeTheOriginalOfARetriedIncrement(t *testing.T) {
	for _, edit := range []string{`{"n":null}`, `{"n":50}`} {
		for beaten, want := range map[bool]string{true: `{"by":3,"n":1008}`, false: `{"by":3,"n":50}`} {
			s := newSwarm(t, 1, 3)
			a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
			s.must(a, Increment, `{"n":1}`)
			s.heal()
			claim := func(by string) step { return s.edit("other", Put, `{"by":`+by+`}`, true, 0) }
			_, _ = s.run(a, true, claim("1"))
			_, _ = s.run(c, true, claim("3"), s.edit("k", Patch, `{"by":3}`, false, 0), s.edit("k", Increment, `{"n":8}`, false, 0))
			s.overhear(a, c)
			s.settle(c, "k", &c.state().Quarantine()[0], true)
			s.must(c, Patch, edit)
			_, _ = s.run(a, true, s.edit("other", Delete, "", true, 0))
			if beaten {
				s.must(b, Patch, `{"n":1000}`)
			} else if edit == `{"n":null}` {
				want = `{"by":3}`
			}
			before := string(s.heal().JSON())
			s.compact(a)
			if after := string(s.heal().JSON()); before != want || after != want {
				t.Errorf("after %s (beaten: %t) it shows %s, and %s once folded; want %s", edit, beaten, before, after, want)
			}
		}
	}
}
