# One flipped bit in the snapshot's index made a cut-off depot refuse everything

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It took damage to the snapshot's index, and a restart during an outage.

## How it showed
The depot served none of 20,000 sound documents, and took no write, until its link returned.

## The cause
The index was stored once, and a snapshot with one bad frame in it would not open.

## The fix
The index file now has every frame twice, end to end. A snapshot opens if either copy of each is sound, and is marked damaged, so that it is repaired when it can be. If the overlay's list of tables is damaged, the tables are now [salvaged](one-bad-bit-discards-sound-last-copies.md) without it.
A cut-off depot that loses the whole index file still has to wait for a peer.

## What it cost
The index is twice the size. It was 4.6% of the snapshot in the reproduction. Index frames have version 6.

## The test
`TestOneBadBitInTheIndexCostsNoDocument`, in `internal/storage/store`.
