# A depot on a thin uplink takes minutes to send a burst of small writes

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot with under about 200 kbit/s up that stores some hundred kilobytes, in small writes, within seconds. Its neighbours are stale meanwhile, and nothing is lost.

**Found by:** a developer, in the simulator, while fixing the same for one large write.

## How it showed

Simulated, sixty writes of 4 kB took 172 s to reach eight neighbours at 64 kbit/s, where one copy needs 23 s. The depot had not been told of its uplink, and sent fifteen copies.

## The cause

Each neighbour subscribes to a writer at the writer itself, so every change is streamed to all eight. They ask again while it is on its way. The queue builds up in the sockets before the depot has any sign that its uplink is thin.

## The fix

Once a depot's own changes are 16 KiB ahead of what 64 kbit/s could carry, each of their frames is followed by a ping, as [the blocks of a large write](thin-uplink-sends-a-large-write-many-times-over.md) are (`relay/burst.go`).
Until the pongs have shown 192 KiB a second, only four seconds of such frames may be on their way, to all neighbours together. Frames to a neighbour that has fallen silent do not count.
Changes that have waited four seconds go as one run, which begins early enough for every neighbour, and which they share. Nobody is streamed those changes afterwards.

Simulated, the sixty writes take 29 s and 1.3 copies. On geostationary paths they take 37 s, against 168.

On nine real nodes behind a shaper, the first version did no good: it took 57 to over 150 s. The shaper let one frame through in a millisecond, which passed for a wide uplink. No delivery now counts as quicker than a second.
Six bursts then took 45 to 60 s. That leaves [no margin](steady-writes-outrun-a-thin-uplink.md).

At first each neighbour got a run from its own place, and one that asked again was streamed to. That took 87 s and five copies.

[A stream that goes on for a minute](steady-writes-outrun-a-thin-uplink.md), and nearly fills the uplink, can still take too long.

## What it cost

On a sound link, the first burst in five minutes waits for the measurement. With no delay that costs a tenth of a second. Between geostationary depots, 240 kB took 8 to 15 s to reach eight neighbours, against 3 to 7.
A depot that steadily sends over 8 kB a second of its own changes on such a link pays a ping for each frame, about 2% more bytes. No format changed.

## The test

`TestABurstOfSmallWritesCrossesAnUnknownThinUplinkAboutOnce` and `TestAFewQuickFramesDoNotProveAnUplink`, in `internal/replica`. The reproduction is `lab/bugs/testdata/thin-uplink-sends-small-writes-to-every-neighbour` (at `ad775b05`), which is simulated.
