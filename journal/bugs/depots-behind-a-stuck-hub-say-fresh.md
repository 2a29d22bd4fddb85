# Depots whose only hub could not store changes said that they were fresh

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took depots that can only dial out, and hubs that all had full or failing disks.

## How it showed
Ten minutes after a write at one depot, another still lacked it and said that it was current.

## The cause
Word of the majority travels in heartbeats, which the hub still passed on. Changes travel through its store, which refused them.

## The fix
A node that has been unable to store changes or an epoch for 10 s says that it is *stuck*. Its neighbours then neither count it nor take its word for a majority, so those behind it go `offline`.
And a node that has had no neighbour on its epoch for 15 s is stale, even if it was current.

## What it cost
A voter with a full disk no longer counts toward the majority that keeps others fresh. The mesh's status has one more byte.

## The test
`TestDepotsBehindAHubThatCannotStoreAreStale` and `TestADepotWhoseNeighboursStayOnAnOlderEpochBecomesStale` in `internal/replica`.

A review found that a neighbour which is only far behind hid a gap in the same way: that was [another bug](depots-behind-a-lagging-neighbour-say-fresh.md).
