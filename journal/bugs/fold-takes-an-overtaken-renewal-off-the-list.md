# A compaction takes an empty `expired` entry off the quarantine, after a discard left an earlier renewal behind

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot must renew a document twice, first in a batch or with a condition, and an operator must settle its `expired` entry at a node where only the second renewal stands. An entry with no values was then listed until the next epoch. No value was lost.

**Found by:** the simulator, in history 7209 at `0ff9444d`.

## How it showed

The quarantine listed `expired {}`. After an epoch, with no further write, it did not, though a fold must change nothing that a reader sees.

## The cause

A retry or discard spares the changes of transactions that did not stand where it was made (`State.notInEntry`). So it took the second renewal's Expiry and left the first. When the first came to stand, its value had been replaced, and its Expiry was listed alone.

A transaction's Expiry has a slot of its own only until a fold. If the fold cannot yet end the cleared creation, for instance because a batch on that key waits, it keeps the creation's latest Expiry although that is settled (`folder.keepLifetimes`). That one overwrites the first, and nothing is left to list.

## The fix

When a writer's last Expiry has been settled, its earlier ones in that creation go too (`State.takeOvertakenRenewals`). Readers and both kinds of fold then agree that there is nothing to list.
They stay if the writer still has values there, which are listed before and after the fold.

Only to hide an Expiry that its writer has followed with another, [as for a Touch](fold-takes-an-empty-entry-off-the-list.md), would not do. A fold that does end the creation drops the settled Expiry and would keep the earlier one, so the entry would appear instead.

## What it cost

Such documents fold to other bytes than before.

## The test

`TestAnOvertakenRenewalGoesWithItsEntry` in `internal/crdt`.
