# A depot that once failed to store a proposed epoch kept its neighbour stale for good

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a disk that failed for a moment during a compaction, and then the loss of the proposer before that epoch was committed.

**Found by:** the simulator, in history 4022 at `d01c5971`.

## How it showed

Of three voters, b could neither fold nor store a's proposal. Then a was destroyed, and b's disk recovered. b and c were a majority and level, but c said `offline` from then on.

## The cause

A node that cannot store the epoch that it is fetching tells its neighbours that it is stuck, and they stop counting it. That ends when a range is stored. Nobody had the proposal any more, so none ever was.

## The fix

Only a failure to store a committed epoch makes a node stuck. It trades changes as usual while it lacks a mere proposal.

## What it cost

Nothing.

## The test

`TestADepotThatOnceFailedToStoreAProposalIsNotStuckForEver` in `internal/replica`.
