# A swarm's only depot lost every document to one bad sector in its snapshot's index

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a swarm of one depot, and the loss of the index file or of the same frame in both of its halves.

## How it showed
With the first 4 KiB of the index zeroed, the depot answered 503 to everything, for good. Both copies of a small index lie in one sector.

## The cause
[A lone depot](lone-depot-loses-writes-to-one-flipped-bit.md) kept twins of its packs, but not of the index, without which nothing in them can be found.

## The fix
The index has a twin too. A start reads it if the index is incomplete or gone, and either file is written again from memory when it is found damaged.

## What it cost
A lone depot writes its index twice at each compaction.

## The test
`TestALoneDepotOutlivesTheLossOfItsIndex`, in `internal/replica`.
