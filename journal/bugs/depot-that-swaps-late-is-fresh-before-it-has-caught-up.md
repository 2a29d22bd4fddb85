# A depot that is slow to reach an epoch calls itself fresh while it lacks changes that are over 30 s old

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A depot with a full uplink must take over 20 s to reach an epoch, all of whose changes it holds.

**Found by:** a simulated history with a thin uplink. The kind and rank are model-labelled.

## How it showed

The depot fetched for 24 s, and swapped. Its neighbours heard of that 6 s later. After 5 s more it was fresh, with a lag of 4.8 s, and lacked what a majority had held for 32.

## The cause

A node needed a new proof only if the epoch held something that it did not. But it is sent no changes while it is behind, and its lag counts only from when neighbours tell it their clocks again.

## The fix

A node that has known of a newer epoch for over 10 s needs a new proof after its swap, whatever it held. That costs such a node a round trip more of being stale.

## The test

`TestADepotThatSwapsLateNeedsANewProofThoughItHeldTheCut` in `internal/replica`.
