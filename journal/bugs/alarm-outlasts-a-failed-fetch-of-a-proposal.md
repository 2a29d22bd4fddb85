# A depot that once failed to store a proposed epoch kept its alarm after the disk had recovered

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a disk that failed for a moment during a compaction, and then the loss of the proposer. Only the alarm was wrong.

**Found by:** a tester who attacked [the fix for a stuck depot](failed-fetch-of-a-proposal-leaves-a-depot-stuck.md), by reading.

## How it showed

A minute after its disk had recovered, a depot still said that it could not store the epoch that it was fetching.

## The cause

The alarm ended only when a range was stored. Nobody had the proposal any more, so none came.

## The fix

For a mere proposal, the alarm lasts only while the fetch waits for the disk, and not while it waits for a peer. For a committed epoch it is as before.

## What it cost

While a disk fails only at some steps of such a fetch, the alarm may come and go.

## The test

`TestADepotThatOnceFailedToStoreAProposalIsNotStuckForEver` in `internal/replica`, which now looks at the alarm too.
