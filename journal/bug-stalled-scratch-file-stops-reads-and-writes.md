# One stalled write to a scratch file stops all reads and writes, and the disk is not reported as hung

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen at a depot that holds more undecided conditional writes than fit its memory for them, as after a long outage, if its disk then blocks instead of failing.

## How it showed

A review of the code suspected it. In a test, a store with 64 KiB for undecided transactions took 1,000 claims from a peer, and one write to its scratch file was held up. A read of another key was still answered. A plain write of another key then got no answer, and neither did any read after it. The store did not call its disk hung.

## The cause

`spill.Pool` writes its files while it holds its one lock. Every write forks the replay in `Judge.ViewToWrite`, which needs that lock, and waits for it while holding the judge's own, which reads need. Only calls for the log are timed, so nobody is refused and no alarm is raised.

## The fix

None has been tried. What is left to try: let go of the pool's lock during reads and writes of its files, or copy a map without it; and time the scratch files as the log is timed. The simulator could then draw a small budget, which now hangs it, so that spilling is never simulated.

## What it cost

Nothing so far.

## The test

It has none in the ordinary suite. The reproduction is `lab/bugs/testdata/stalled-scratch-file-stops-reads-and-writes`.
