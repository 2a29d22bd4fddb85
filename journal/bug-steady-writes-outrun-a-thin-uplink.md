# A depot whose writes fill its uplink can take over a minute more to send them

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot on a geostationary link whose own writes fill three quarters of its uplink or more, for a minute or longer, or one with 64 kbit/s up after a burst of some hundred kilobytes. Nothing is lost.

**Found by:** a developer, in the simulator, while trying to break the fix for bursts.

## How it showed

At 256 kbit/s, a depot stored ten documents of 4 kB a second for a minute. One copy of them would just have kept pace. Its eight neighbours had them 177 s after the last, and it sent four copies.

## The cause

An uplink that had shown 32 KiB a second counted as ample, and was then given every change for every neighbour, however far it fell behind.

## The fix

That cause has been removed. Frames are now timed and bounded, [as a burst's are](bug-thin-uplink-sends-small-writes-to-every-neighbour.md), until the uplink has shown 192 KiB a second. The runs that take their place are rationed however small they are.

Of 84 simulated loads on uplinks from 64 kbit/s to 3 Mbit/s, 77 now spread within a minute of the last write. The rest took 60 to 97 s. Five of those were on geostationary paths, with the uplink 75 to 96% full.
They still send over two copies, since streaming resumes after each run, and a neighbour that waits for a piece asks the writer again.
Going straight from each run to the next was tried, and dropped. It saved an eighth over all the loads, but five still took over a minute, and the worst was unchanged.
What is left to try is to ration such runs on a wide uplink too, and to refuse a repeat for as long as its first copy may still be crossing a lossy path.

On real nodes at 64 kbit/s, a burst of 240 kB takes 45 to 60 s, where one copy needs 23. The first 48 kB may queue for long enough to bring every link down, which costs 15 s.
Two changes were tried for that, and dropped: halving the frames on their way, and going on timing them while only one link is back. With each, three or more of some ten bursts took from 67 to over 80 s. So this build may well miss the minute there too.

## What it cost

A depot on a geostationary link that sends more than 8 kB a second of its own changes pays a ping for each frame. When its rate leaps, some changes wait a few seconds, or go as a run.

## The test

`TestWritesThatNearlyFillAThinUplinkHaveSpreadAMinuteAfterTheLast`, in `internal/replica`, has what is fixed. The reproduction, `lab/bugs/testdata/steady-writes-outrun-a-thin-uplink`, has what is left, and is simulated.
