# A depot that restarts quickly with a very slow clock cuts up to 30 s off a `ttl`

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a depot that was off for under 30 s, came back with its clock far behind, and took a write with a `ttl` before it had heard a neighbour.

**Found by:** a tester of the core, with the check against the promises, on real nodes.

## How it showed

A depot was off for 18 s, and started an hour slow. It granted a hold for 15 s. Five seconds later the hold read as absent, a rival's claim got 200, and nothing was listed. The scenario `clocks` met it with seed 97131.

## The cause

A node whose clock is behind the time at which it last ran goes by that time, which is slow by as long as it was off. When it heard its neighbours, its time moved on by that much. But it took any move of under 30 s for the usual difference between clocks, and postponed nothing.

## The fix

When a node comes to know a time that it had doubted, a move ahead of over half a second counts as a leap, and its deadlines are put off by that.
Such a node also [asks the time before it answers](restarted-fast-clock-grants-a-claim-on-a-live-hold.md). And unless its machine has rebooted, it [knows how long it was off](restart-forgets-the-time.md).

## What it cost

Such a start waits for a neighbour, for at most 5 s.

## The test

`TestAClockThatIsResetInAQuickRebootShortensNoTimeToLive` in `internal/daemon/node`.
