# In two rare cases a write to an abridged document named other changes than it would have in the whole one

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** No release had it. It came with the abridging of busy documents.

## How it showed

The comparison of abridged and whole documents failed at its seed 92, beyond those that the suite plays. A claim rested on five transactions that it need not have, and would have fallen with any of them.
With clocks that step, a write failed to name for good a value whose timestamp was later than its own. No read differed in either case.

## The cause

The claims of a dead document were left out, but it may come back: its release may fall, or its clearing prove void. And a value was left out for its writer's next one even if that had an earlier timestamp.

## The fix

An abridgement now relies on the release, and keeps those claims while a clearing may prove void. A value stays if the next one is older.

In about 4,700 more histories no read differed. In 11 a write still lacked a name that the whole document would have given it. In those that were looked into, the name was of something that had been replaced or removed anyway. So the comparison can still fail with `-effort`.

## What it cost

A document is read whole once more when such a release falls.

## The test

`TestADocumentThatComesBackHasItsClaimsAgain` and `TestAValueFromBeforeAClockWentBackIsNotLeftOut` in `internal/crdt`.
