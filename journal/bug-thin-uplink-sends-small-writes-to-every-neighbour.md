# A depot on a thin uplink takes minutes to send a burst of small writes

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot with under about 200 kbit/s up that stores some hundred kilobytes, in small writes, within seconds. Its neighbours are stale meanwhile, and nothing is lost.

## How it showed

Simulated, sixty writes of 4 kB took 172 s to reach eight neighbours at 64 kbit/s, where one copy needs 23 s. The depot had not been told of its uplink, and sent fifteen copies.

## The cause

Each neighbour subscribes to a writer at the writer itself, so every change is streamed to all eight. They ask again while it is on its way. The queue builds up in the sockets before the depot has any sign that its uplink is thin.

## The fix

[A single large write](bug-thin-uplink-sends-a-large-write-many-times-over.md) now waits for the uplink to be measured. That does nothing for small ones, which must never wait on a sound link.
To stop the second asking would only halve the time. What is left to try is to time live frames too, bound those on their way to all neighbours together, and let one neighbour go first, so that the others subscribe there.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/thin-uplink-sends-small-writes-to-every-neighbour`, which is simulated.
