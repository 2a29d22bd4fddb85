# A compaction changes the reason of a quarantine entry from `lost-claim` to `deleted`

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** An epoch had to hold both a claim that seemed expired and the plain creation that followed it. A late renewal then had to bring the claim back, and run out in its turn. Only the reason changed, and nothing was lost.

**Found by:** the simulator, in history 3953 at `0ff9444d`.

## How it showed

Three entries of a lease were listed as `lost-claim`. After an epoch, with no further write, they were listed as `deleted`, though nobody had deleted their creation.

## The cause

When a fold ends an expired claim, it must keep down a creation that lost to it (`editor.keepDown`). For one that had stood in an epoch it wrote an End, as a client's write does, since such an epoch overrules a writer's Lost entry. An End reads as a delete. That is right only where damage has destroyed a real delete, and the entry says `deleted` already.

## The fix

Nothing overrules a fold's Lost entry, so the fold writes that, unless the creation is listed as deleted already (`State.wasSweptAway`). It is what a fold writes while the claim still lives.

## What it cost

Nothing.

## The test

`TestAFoldKeepsTheReasonOfACreationThatLostToAnExpiredHold` in `internal/crdt`.
