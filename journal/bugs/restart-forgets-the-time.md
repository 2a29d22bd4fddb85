# A node that restarts takes a change of its machine's clock for a long stop, though the machine never went down

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a `ttl`, a depot with nobody to ask, and a clock that was set or went wrong while only the node was stopped. A lone depot's documents were gone for good, and a cut-off depot's read as absent until it heard the time.

**Found by:** an audit of the documents against the promises.

## How it showed

It is the part of [a wider bug](clock-that-nobody-can-check-ends-a-ttl-early.md) that has a fix. A lone depot took a booking for two hours by a clock that had missed three. Its node was stopped, the clock was set, and the booking was gone.
A depot that restarted cut off, three hours ahead, answered 404 for a live booking and had no alarm. And one with a right clock [had its expired documents listed](right-clock-is-doubted-and-expired-values-are-listed.md), since it could not tell that it was right.

## The cause

A node measured the time for which it had been stopped by the very clock that was in question.

## The fix

Linux says which boot this is, and how long ago that was, and nobody can set either. The file `time` notes both. A node that starts again on the same boot so knows exactly how long it was stopped, and goes on as if it had kept running.

- It still has its neighbours' time, and raises the alarm if the clock has leapt. It need not wait to hear them unless that leap was ahead.
- A lone depot puts off the deadlines that it has set on this boot, before it answers anybody.
- A gap that it has measured casts no doubt on its deadlines.

## What it cost

About 20 bytes in the file `time`, and 10 for each start of a lone depot that wrote something. A start that follows a leap ahead first goes over the deadlines.
A virtual machine that is paused does not count the pause. So a cut-off depot on one is slow by that much, with an alarm, until it hears a neighbour or its machine reboots. A restart of the node no longer ends that.

## The test

In `internal/daemon/node`: `TestALoneDepotsClockThatIsSetWhileItIsStoppedShortensNoTimeToLive`, `TestADepotThatRestartsCutOffKeepsItsNeighboursTime` and `TestARightClockIsNotDoubtedUnlessItsMachineReboots`.
