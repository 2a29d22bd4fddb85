# The upgrade runbook's loop stops at its first depot if that has lost some races in an outage: `status --wait` does not return, with no alarm

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (the first depot to be upgraded is restarted just after it returns from an outage).
Promise: U1, depots can be upgraded one at a time, in any order; V2 and upgrade.md, whose loop breaks on a timeout and says "restart no more, and see No quorum".
  A note further down admits that such values count as unshared, but the only cure, to upgrade another depot, is what the loop forbids.
What a user does: upgrades a depot just after its link has come back. All three voters are then in touch, and compaction works.
Expected: `status --wait` returns.
Got: "handing over 400 superseded values" (there are 200) until the timeout, exit 5. The node is current, and has no alarm that says what to do.

With --control nobody races its writes.

## The cause

internal/daemon/oldlist/folder.go, readOwn, carries a list that the old release had yet to copy over as unshared, and lists are copied only within a release
  (aside.Aside.CanCopy), of which this is the only depot. internal/cli/status.go, handover.done, waits on Unshared.Lists.

## The fix

The wait was right, since the values were on one disk. So the only upgraded depot in touch now sends each such segment to a depot of the old release, as an edition of its own. See [journal 401](../401-old-copies-stand-by.md).

## The test

`TestTheOnlyUpgradedDepotHasAnOldOneKeepItsValues` in `e2e`.
`lab/bugs/testdata/upgrade-stops-at-its-first-depot-after-an-outage` stages it on real nodes.
