# A node that restarted on a full disk refused scans, and every document with a superseded value

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It took a restart on a full disk, at a depot with superseded values.

## How it showed
With no room left, a read and a scan got 503, and the list of conflicts got 500.

## The cause
Opening the list for writing failed after making a second, empty log. LevelDB's read-only open, which was the fall-back, fails on such a folder.

## The fix
The fall-back is now a fork in memory, as for the indexes, which takes no commits. A list that cannot be read answers 503 `repairing`, and not 500.

## What it cost
Nothing.

## The test
`TestAListThatCannotBeWrittenIsStillRead`, in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestAFailureAtAnyStepLeavesNothingThatLooksLikeDamage`.
