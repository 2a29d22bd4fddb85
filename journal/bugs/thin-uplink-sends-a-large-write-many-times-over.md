# A depot on a thin uplink that it has not been told of takes minutes to send one large write

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot with under about 200 kbit/s up and no `--uplink`, or one above the truth, once it stores a document of some hundred kilobytes. Its neighbours are stale meanwhile.

## How it showed

On real nodes, a write of 240 kB took 130 s to reach eight neighbours at 64 kbit/s, where one copy needs 23 s. The depot sent 1 MB. With `--uplink 64kbit` it took about 60 s, and 0.46 MB. At 256 kbit/s the two took under 30 s and under 10 s.

## The cause

The depot takes its uplink for 15 Mbit/s, so it streams the whole write to every neighbour. Once a link has fallen it sends a run, but does not pace it. All the neighbours are then served their first blocks at once, and many are the same.

## The fix

A node no longer takes its uplink on trust, whatever it has been told. While it gives out a run of its own packing, it follows each block with a ping, and the pongs show what the uplink delivers. Until it has seen 32 KiB a second:

- a write of over 48 KiB, once roughly compressed, goes as a run and is not streamed;
- it keeps only four seconds of blocks on their way, at the rate that it has seen;
- it gives out no piece twice while first copies are on their way, so its neighbours get the rest from one another.

The proof lasts five minutes. None of this applies with a single neighbour, which needs one copy in any case. Pieces of 4 KiB in place of 16 were tried first, and gained under a tenth.

On real nodes at 64 kbit/s with no `--uplink`, two such writes took 33 s each, and no link fell during the first. Simulated, the write takes 25 s and 1.1 copies, against 170 s and 15.

A link that turns thin within five minutes of a proof still gets a large write streamed once. [Many small writes](thin-uplink-sends-small-writes-to-every-neighbour.md) are another matter.

## What it cost

On a sound link, the first large write in five minutes takes some round trips more. Simulated, 240 kB to eight neighbours took 8.3 s on geostationary paths, against 5.2, and 5.8 s at 1 Mbit/s with no delay, against 3.4. No format changed.

## The test

`TestALargeWriteCrossesAnUnknownThinUplinkOnce` and `TestLargeWritesAreStreamedOnceTheUplinkHasShownItselfAmple` in `internal/replica`.
