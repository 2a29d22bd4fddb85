package crdt

import "testing"

// Away's first write raced home's deadline, so it must be listed. A verdict hides it while away writes again, and is then reversed.
func TestBugAHiddenWriteThatRacedADeadlineIsListed(t *testing.T) {
	t.Run("a claim that removed it loses", func(t *testing.T) {
		o := newOutage(t, `{}`, false, 0)
		o.writeFor(o.office, Patch, `{"by":"Ada"}`, true, 0)
		o.writeFor(o.away, Patch, `{"raced":1}`, false, 0)
		o.writeFor(o.home, Patch, `{}`, false, minute)
		o.sync(o.home, o.away)
		o.writeFor(o.away, Patch, `{"by":"Bea","raced":null}`, true, 0)
		o.writeFor(o.away, Patch, `{"due":1}`, false, 0)
		o.now += 2 * minute
		o.ends(`expired 2 {"by":"Ada"}; expired 3 {"raced":1}; lost-claim 3 {"by":"Bea","raced":null}`)
	})
	t.Run("it is a batch that an epoch lets stand", func(t *testing.T) {
		o := newOutage(t, `{}`, false, 0)
		o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Patch, `{"raced":1}`, false, 0))
		o.writeFor(o.home, Patch, `{}`, false, minute)
		o.sync(o.away, o.office)
		o.compact(o.office)
		o.sync(o.home, o.away)
		o.writeFor(o.away, Patch, `{"due":1}`, false, 0)
		o.now += 2 * minute
		o.ends(`expired 3 {"raced":1}`)
	})
}
