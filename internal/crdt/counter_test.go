package crdt

import "testing"

func TestSightingsOfDifferentEpochsAreUnitedExactly(t *testing.T) {
	playStories(t, map[string]string{
		"an entry has nothing that the delete saw": `
			1 put {}
			heal
			2 increment {"n":1000}
			2 patch {"n":null}
			3 increment {"n":7}
			1 hears 3
			1 pools-only 3
			3 adopts
			3 delete
			2 adopts
			1 hears 2
			1 pools-only 2
			heal => nothing`,
		"a retried increment is not listed again": `
			1 put {}
			heal
			2 increment {"n":1000}
			2 patch {"n":null}
			3 delete
			4 increment {"n":4}
			3 hears 4
			3 retry
			1 hears 2
			1 hears 4
			1 pools
			heal => {"n":4}`,
		"discarded increments are not listed again": `
			1 put {}
			heal
			4 delete
			1 increment {"n":1}
			2 increment {"n":2}
			3 hears 4
			3 hears 1
			3 discard
			2 pools-only 2
			4 adopts
			4 discard
			1 adopts
			2 hears 1
			2 pools-only 1
			heal => nothing`,
		"an increment that two deletes saw hides no other": `
			1 put {}
			heal
			2 increment {"n":1}
			3 hears 2
			3 delete
			1 hears 2
			1 pools
			4 adopts
			4 delete
			1 increment {"n":10}
			1 pools
			heal => deleted 0 {"n":10}`,
		"a total that stayed open is not taken to be in the sum": `
			1 put {}
			heal
			3 delete
			2 increment {"n":1}
			3 hears 2
			3 discard
			2 claim-increment {"n":10}
			2 compact
			4 adopts
			4 delete
			heal => nothing`,
	})
}

func TestARemovedCounterStaysRemovedWhateverTheClocks(t *testing.T) {
	playStories(t, map[string]string{
		"a depot's own set": `
			1 increment {"n":1}
			2 hears 1
			2 skews 20000
			2 patch {"n":500}
			2 skews 0
			3 hears 2
			3 patch {"n":600}
			2 hears 3
			2 patch {"n":null}
			4 hears 1
			4 overhears 2
			4 shows {}`,
		"a set that is older than one that was removed": `
			1 increment {"n":1}
			2 hears 1
			2 skews 20000
			2 patch {"n":500}
			3 hears 2
			3 patch {"n":null}
			5 hears 3
			5 patch {"n":7}
			4 hears 2
			4 overhears 5
			4 shows {"n":7}`,
		"an old removal": `
			1 increment {"n":1}
			1 patch {"n":null}
			1 increment {"n":2}
			2 hears 1
			2 patch {"n":null}
			1 increment {"n":4}
			3 hears 1
			3 hears 2
			3 skews -20000
			3 patch {"n":null}
			4 hears 1
			4 overhears 3
			4 shows {}`,
	})
}

func TestAReplacedSetLeavesNoRemovalBehind(t *testing.T) {
	playStories(t, map[string]string{
		"an epoch holds two sets, but not the creation": `
			3 increment {"n":1}
			1 hears 3
			1 patch {"n":500}
			4 hears 1
			4 skews -5000
			4 patch {"n":600}
			5 overhears 1
			5 overhears 4
			5 compact
			heal => {"n":600}`,
		"a withdrawn set, in a document that two depots created": `
			1 increment {"n":1}
			2 increment {"n":64}
			heal
			1 patch {"n":900}
			2 patch {"n":1000}
			1 hears 2
			1 compact
			1 withdraws
			2 skews -9000
			2 patch {"n":null}
			heal
			1 compact
			heal => {}`,
	})
}

func TestACompactionChangesNoDocument(t *testing.T) {
	playStories(t, map[string]string{
		"a string and an increment in the same millisecond": `
			1 put {}
			heal
			1 patch {"n":"unknown"}
			2 skews -1000
			2 increment {"n":4}
			heal => conflict /n=4; {"n":"unknown"}
			1 pools
			heal => conflict /n=4; {"n":"unknown"}`,
		"a repeated retry, and a value that its writer removed": `
			1 put {}
			heal
			2 patch {"y":1}
			1 delete
			heal
			1 retry
			1 claim-patch {"x":0}
			1 delete
			2 retry
			2 patch {"x":1}
			2 claim-patch {"x":2}
			2 patch {"x":null}
			heal
			1 compact`,
	})
}

// A delete hides one of two creations, so a batch's set replaces the removal only in the other.
func setBySlowClockInOneCreation(t *testing.T) *swarm {
	s := newSwarm(t, 1, 4)
	rival, deleter, remover, slow := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.batch(rival, s.edit("done", Put, `{}`, true, 0))
	s.must(deleter, Increment, `{"n":1}`)
	s.must(remover, Increment, `{"n":20}`)
	s.sync(deleter, remover)
	s.must(remover, Patch, `{"n":null}`)
	s.batch(deleter, s.finishJob(deleter, "done")...)
	s.sync(deleter, slow)
	s.sync(remover, slow)
	slow.skew = -20_000
	s.batch(slow, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"n":300}`, false, 0))
	return s
}

func TestAFoldKeepsACounterWhoseLatestSetIsReplacedInOneCreation(t *testing.T) {
	s := setBySlowClockInOneCreation(t)
	s.heal()
	s.compact(s.replicas[0]) // which checks that nothing changes
}
