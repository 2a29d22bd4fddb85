# In two cases a returning depot's claims were judged while every client of the node waited

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It could happen when depots that had been cut off together returned with many claims.

## How it showed

With 540,000 claims that waited for their documents, a read and a write of another key each waited over a second when those came. A checkpoint during a judgement held writes up as long.

## The cause

Spans with no transaction of their own were not judged in advance, though they could wake others. And a checkpoint waited for the peers' lock while it held the writers'.

## The fix

Spans are judged in advance whenever any transaction waits for a change. The lock order is now the peers' lock first. `Store.stopChanges` tries it the other way without waiting, so peers seldom wait for a client's fsync either.

The scratch files first brought the wait back, by tidying a whole file under their lock. They now move a few leaves at a time. No client then waited over 0.16 s, on a crowded machine.

A review ran the store's tests under the race detector, and found no deadlock. It found that [a swap still waited for a judgement](swap-stops-the-loop-during-a-judgement.md).

## What it cost

A checkpoint that finds both locks busy makes peers' changes wait for one group of writes.

## The test

`TestClientsDoNotWaitWhileWokenClaimsAreJudged` in `internal/storage/store`.
