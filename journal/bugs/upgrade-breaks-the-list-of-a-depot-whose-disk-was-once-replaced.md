# After the upgrade from 450e2491, a depot's superseded list answers 500 everywhere, if its disk had once been replaced

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a settled value, and then a new or restored disk, both on 450e2491. The upgrade to f4a07a2b does it too.

**Found by:** a model testing the upgrade on real nodes. The kind and rank are model-labelled.

## How it showed

The list's real values could not be read, with no alarm. A read of the settled key had a conflict that nobody wrote.

## The cause

A list that 450e2491 fetches back from its keepers puts the records of values that have left into its spool too. The upgrade took those for values.

## The fix

Such a record settles its value. Lists also pass over the empty values that f4a07a2b has already stored.

## The test

`TestASpooledRecordOfALeavingIsNoValue` in `internal/daemon/oldlist`.
`lab/bugs/testdata/upgrade-breaks-the-list-of-a-depot-whose-disk-was-once-replaced` stages it on real nodes.
