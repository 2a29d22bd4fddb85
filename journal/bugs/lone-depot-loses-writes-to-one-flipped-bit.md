# A swarm's only depot lost acknowledged writes to one flipped bit in its snapshot

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a swarm of one depot, a compaction, and one bad bit in a pack.

## How it showed
Some dozens of 1,000 documents answered 503 for good, and the depot could no longer compact, export or back up.

## The cause
Once an epoch held a write, its other copies were deleted, on the assumption that other depots had that epoch. The only repair was to fetch it.

## The fix
A depot that is alone writes a twin of each pack before it adopts an epoch, and mends either file from the other, part by part. The background check compares them. The twins go once an epoch names a second voter. `verify` reads only the packs themselves.

A review found that [the index had no twin](lone-depot-loses-everything-with-its-index.md).

## What it cost
A lone depot needs twice the room for its snapshot, and copies each new pack at a compaction. With no room it goes on with one copy, and logs that.

## The test
`TestALoneDepotMendsItsOwnSnapshot`, in `internal/replica`.
