# A depot whose writes fill its uplink can take over a minute more to send them

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot on a geostationary link of 2 Mbit/s or more up, whose own writes fill nine tenths of it for a minute or longer. About one time in ten they take up to 80 s after the last. Nothing is lost.

**Found by:** a developer, in the simulator, while trying to break the fix for bursts.

## How it showed

At 256 kbit/s, a depot stored ten documents of 4 kB a second for a minute. One copy of them would just have kept pace. Its eight neighbours had them 177 s after the last, and it sent four copies.

## The cause

An uplink that had shown 32 KiB a second counted as ample, and was then given every change for every neighbour, however far it fell behind.

## The fix

Frames are now timed and bounded, [as a burst's are](thin-uplink-sends-small-writes-to-every-neighbour.md), until the uplink has shown 192 KiB a second. The runs that take their place are rationed however small they are.

That left 7 of 84 simulated loads over a minute, most on geostationary paths. They sent over two copies: streaming to all eight resumed after each run, and a neighbour that waited for a piece asked the writer again.
Three things have removed most of that.

- The gauge notices when its flights queue, by 1.5 s on average, which shows that the uplink is full. Runs are then rationed on a wide uplink too, and only a cautious figure can make it count as wide.
- If what was written during one run would take over 20 s to stream to every neighbour, another run follows.
- Runs no longer overlap. One began early enough for a neighbour that was about to finish the last, and so all the others fetched that part twice. And a neighbour that had got a change elsewhere while it waited was packed a second run of its own.

| Simulated, nine depots, a minute of writes | Before, one seed | Now, fresh seeds |
|---|---|---|
| 64 to 3,000 kbit/s, 50 to 96% full, ten writes a second | 3 of 24 over 60 s, worst 96 | 0 of 96, worst 51 |
| 128 to 2,000 kbit/s, 35 to 90% full, two writes a second | 2 of 18, worst 97 | 1 of 36, worst 69 |

Half of each are on geostationary paths. A burst of 240 kB at 64 kbit/s on such a path missed the minute on 8 of 24 fresh seeds, and now on none of 24.

Going from run to run had been tried alone, and saved only an eighth. Rationing alone left a load at 78 s. Refusing repeats for four seconds longer gained nothing.
The first two changes passed every load on the tests' one seed, and we nearly stopped there. On fresh seeds the fullest geostationary load still missed five times in eight. We then blamed the compression of runs, wrongly, before we found the overlap.

On nine real nodes at 64 kbit/s, that burst took 43, 45 and 49 s with the first two changes, against 45 to 60 before. One copy needs 23. The first 48 kB may still queue for long enough to bring every link down, which costs 15 s.
Two changes were tried for that, and dropped: halving the frames on their way, and going on timing them while only one link is back. With each, three or more of some ten bursts took from 67 to over 80 s.

## What is left

At 3 Mbit/s and 96% full, 2 and 3 of two sets of 24 seeds still took 66 to 79 s. There the uplink passes for wide before it is seen to be full, and streaming and repeats come back.
Timing every later run, so as to see that, gained nothing: 6 of 32 missed. The uplink also stands idle for some five seconds between runs, which packing the next one ahead would save.

## What it cost

A depot on a geostationary link that sends more than 8 kB a second of its own changes pays a ping for each frame. When its rate leaps, some changes wait a few seconds, or go as a run.

Pongs also wait in the neighbours' uplinks, so a wide uplink can seem full. A writer of 1 Mbit/s on 100, among geostationary neighbours, got back to streaming 15 s after an outage. One time in five it now takes about 45 s, unless it has `--uplink`.

## The test

`TestWritesThatNearlyFillAThinUplinkHaveSpreadAMinuteAfterTheLast`, `TestSteadyWritesCrossAGeostationaryUplinkInAMinute` and `TestABusyWriterOnAWideUplinkGoesBackToStreaming`, in `internal/replica`, have what is fixed. The reproduction, `lab/bugs/testdata/steady-writes-outrun-a-thin-uplink`, has what is left, and is simulated.
