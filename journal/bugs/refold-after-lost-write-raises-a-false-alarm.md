# A depot proposed a fold of its own that a filled hole had made void, and then blamed its memory

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took damage to both copies of a write, between a fold that held it and the vote on that fold.

## How it showed
The depot said that it had folded one hash where others proposed another. The other was its own, from before its restart.

## The cause
With no two folds in agreement, a ballot's owner named the first hash that it had heard of.

## The fix
It names its own fold, if it has one, since that is the one that it can supply.

## What it cost
Nothing.

## The test
`TestAnOwnerNamesItsOwnFoldAndNotOneThatItHasLost` in `internal/protocol/compact`.

A review saw the test fail without the fix, and found no fault in reading it.
