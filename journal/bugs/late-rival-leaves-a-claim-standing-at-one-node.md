# A claim that had lost to a late rival could go on showing at one node

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a much contested key that had been deleted and claimed again, and a rival that arrived late. That node disagreed with the others until the next epoch, or its own restart.

**Found by:** the simulator, in history 1446 at `5bcd19a`; and by itself a tester who attacked the merge's latest fixes, on real nodes.

## How it showed

Two depots created one key with a condition. Every node held both claims, and one node showed the later of them, with all that built on it. A replay from nothing said that it fell.

## The cause

When a verdict changes, the replay judges the next few contenders for that key again, and counts them off. The count was kept for the whole key, on the assumption that turns are played in order.
But a claim that names a deleted document can send the replay back to an earlier turn. The earlier contenders then used up the count, and the later ones were never reached.

## The fix

The count is handed from each contender to the next, under that one's turn. Several changes can be on their way at once, and none can use up another's.

## What it cost

One more lookup in the ledger for each contender that is judged again. That has not been measured.

## The test

`TestAChangeIsPassedOnThoughEarlierTurnsArePlayedAgain` in `internal/crdt`. History 1446 passes with the fix alone. The tester's reproduction is `lab/bugs/testdata/late-rival-leaves-a-claim-standing-at-one-node` (at `ad775b05`).
