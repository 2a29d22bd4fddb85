# `revert --node DEPOT` still deletes a partial leaf's claim if the depot took it on f4a07a2b, so a crane is granted twice

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a revert, with this release, of a time before the depot's upgrade.
Promise: BK6; CHANGELOG.md: "`revert` leaves what a depot may have written for a partial leaf". Neither that nor the runbook excepts earlier writes.

Expected: the ship's claim stays, or is `unsure`, since --leaves is not given.
Got: it is deleted, with exit 0 and no warning, though every node has been upgraded.

With --control the upgrade comes before the claim.

## The cause

an incomplete fix of revert-undoes-a-partial-leafs-claims, whose file admits the gap but is marked fixed. `may_be_a_leafs` rests on a
note that only this release writes, and no note is taken for proof that the depot wrote nothing for a leaf.

## The fix

The lack of a note counts only if the backup, which is older than the mistake, is in format 10: every depot had then been upgraded. Otherwise, in a swarm that has leaves, all of the depot's steps are `unsure` until `--leaves` is given.

## The test

`TestWhatAnOlderReleaseMayHaveWrittenForALeafNeedsTheFlag`, in `internal/cli/revert`.
`lab/bugs/testdata/revert-still-deletes-a-ships-claim-from-before-the-upgrade` stages it on real nodes.
