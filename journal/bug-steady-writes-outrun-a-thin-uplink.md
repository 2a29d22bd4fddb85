# A depot whose writes nearly fill a thin uplink for a minute can take three more to send them

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot with under about 500 kbit/s up, whose writes would fill a quarter of that or more, for a minute or longer. Nothing is lost.

**Found by:** a developer, in the simulator, while trying to break the fix for bursts.

## How it showed

At 256 kbit/s, a depot stored ten documents of 4 kB a second for a minute. One copy of them would just have kept pace. Its eight neighbours had them 177 s after the last, and it sent four copies.
At 64 and 128 kbit/s, on geostationary paths, two of eight such streams took 72 and 77 s beyond their last write, and two more were too large for the link in any case.

## The cause

An uplink that has shown 32 KiB a second counts as ample, and is then given every change for every neighbour, however far it falls behind.
On a thinner one, [a burst](bug-thin-uplink-sends-small-writes-to-every-neighbour.md) becomes a run. But streaming resumes after each, and successive runs overlap.

## The fix

Rationing those runs however small they are was built and kept. It took one case from 133 s to 49, and made several others slower.
What is left to try is to bound the frames on their way by the measured rate on every uplink, and not only on a thin one. That changes live sync on sound links, and needs measuring at full size.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/steady-writes-outrun-a-thin-uplink`, which is simulated.
