# A depot on a thin uplink that it has not been told of takes minutes to send one large write

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot with under about 200 kbit/s up and no `--uplink`, or one above the truth, once it stores a document of some hundred kilobytes. Its neighbours are stale meanwhile.

## How it showed

On real nodes, a write of 240 kB took 130 s to reach eight neighbours at 64 kbit/s, where one copy needs 23 s. The depot sent 1 MB. With `--uplink 64kbit` it took about 60 s, and 0.46 MB. At 256 kbit/s the two took under 30 s and under 10 s.

## The cause

The depot takes its uplink for 15 Mbit/s, so it streams the whole write to every neighbour. Once a link has fallen it sends a run, but does not pace it. All the neighbours are then served their first blocks at once, and many are the same.

## The fix

Pieces of 4 KiB in place of 16 were tried, and gained under a tenth. What is left to try is to measure the uplink from what the links deliver, and to pace by that.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/thin-uplink-sends-a-large-write-many-times-over`, which is simulated.
