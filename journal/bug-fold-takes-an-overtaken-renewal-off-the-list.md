# A compaction takes an empty `expired` entry off the quarantine, after a discard left an earlier renewal behind

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot must renew a document twice, first in a batch or with a condition, and an operator must settle its `expired` entry at a node where only the second renewal stands. An entry with no values is then listed until the next epoch. No value is lost.

**Found by:** the simulator, in history 7209 at `0ff9444d`.

## How it showed

The quarantine listed `expired {}`. After an epoch, with no further write, it did not, though a fold must change nothing that a reader sees.

## The cause

A retry or discard spares the changes of transactions that did not stand where it was made (`State.notInEntry`). So it took the second renewal's Expiry and left the first. When the first came to stand, its value had been replaced, and its Expiry was listed alone.

A transaction's Expiry has a slot of its own only until a fold. If the fold cannot yet end the cleared creation, for instance because a batch on that key waits, it keeps the creation's latest Expiry although that is settled (`folder.keepLifetimes`). That one overwrites the first, and nothing is left to list.

## The fix

None has been tried. The rule that [cured the same fault for a Touch](bug-fold-takes-an-empty-entry-off-the-list.md), never to list one that its writer has followed with another, is not enough here. A fold that does end the creation drops the settled Expiry and keeps the earlier one, so the entry would appear instead. The earlier Expiry also gives a retry its `ttl`, if some of its values are still listed.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/fold-takes-an-overtaken-renewal-off-the-list`, which is expected to fail.
