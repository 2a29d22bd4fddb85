# After a depot has been renamed, another that is restored from a backup lists its settled values under the old name

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A depot that was restored from a backup older than the settling of a renamed depot's superseded values.

**Found by:** a tester of the fixes to superseded values, on real nodes

## How it showed

A removed depot returned under a new name. One of its values was discarded and one written over, and they left both lists. Another depot was then restored from an earlier backup. It listed both under the old name, and a retry by filter there wrote one over a newer value.

## The cause

Keepers fetched one another's records only if a copy had grown, or had discards that its owner was yet to be told of. The renamed depot had collected those, and no owner was left to make a copy grow. So the copies seemed equal.

## The fix

Keepers now compare a sum of all of a copy's records of leaving, which does not depend on who has been told (`superseded/fellows.go`). See also [the rule for all such records](restore-elsewhere-revives-a-closed-depots-settled-values.md).

## What it cost

A keeper of an absent depot's list reads its copy through once after each change to it. The answer to `check` sums other records than it did.

## The test

`TestARestoredKeeperHearsWhatARenamedDepotHasSettled`, in `internal/daemon/node/settled_test.go`.
