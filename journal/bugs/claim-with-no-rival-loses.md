# A claim on an empty key lost, though nobody else wanted the key

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: two outages must overlap, in one of which a depot renews a claim that another then deletes with a condition.

## How it showed

The claim was quarantined as `lost-claim`, and the key stayed empty.

## The cause

A renewal extends its writer's earlier transaction, under the same id. When the renewal alone fell, the snapshot said that this id had fallen, and a claim that built on the first part fell with it.

## The fix

A fold now writes down how much of a fallen transaction an earlier epoch had found to stand, and a dependency is compared with that.
Besides, a claim needs no verdict on the claims of a document that a conditional delete has ended, since that delete was checked against them. That alone passed the reproduction, but not the same story with a release in place of the first claim.

A review reran the reproduction, and saw the test fail with the fix undone.

## What it cost

One number in the snapshot for each such transaction.

## The test

`TestAClaimDoesNotFallWithTheRenewalOfOneThatItFollowed` and `TestAClaimDoesNotFallWithWhatFollowedTheReleaseThatItSaw`, in `internal/crdt`.
