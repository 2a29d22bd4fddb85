# A depot that was behind with other depots' claims gave no answer to `/v1/status` or `/metrics`

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a depot whose core was full with judging other depots' conditional writes. It lasted until the depot had caught up. Reads and writes were answered meanwhile.

**Found by:** the rejoin benchmark, on the workload `contend`, on cores that other programs shared.

## How it showed

In the second played hour two depots, whose cores ran at half the speed of the others', gave no status for 30 s.

## The cause

The status, the metrics and the list of members come from a call on the loop. Two faults fed each other there.

- To notice a hung disk, such a call was given up after a second, and made again at the back of the queue. So a loop that was more than a second behind answered none.
- The loop ran one call for about every sixteen frames, and a call that had been given up still used its turn. A frame of claims takes up to a second. So dead calls came faster than they left, and the ends of jobs waited behind them too.

We found this by reading, and the tests show both faults. A stall of 30 s did not come back in our runs, so there is no dump of it.

## The fix

The call keeps its place, and the disk is watched beside it. The loop runs all waiting calls before its next frame, if the frames have had 20 ms since it last did so.
To run them before every frame was rejected: a flood of requests for the status could then have starved the sync.

The loop also began to judge a run that had too many claims for its limit, and then threw that work away. It now counts them first, and leaves such a run to a job.
In one run each, a depot that shared its core with three busy programs took at most 7.1 s to give its status before the fix, 8.7 s with only the first part, and 0.14 s with both.

## What it cost

A goroutine for each such request while it waits. An answer still waits for the frame or run in hand, which may be some seconds on a full core.

## The test

`TestFiguresComeFromALoopThatIsSecondsBehind` in `internal/daemon/node`, `TestACallWaitsForOneSlowEventAtTheMost` in `internal/daemon/loop`, and `TestTheLoopDoesNotBeginAJudgementThatItCannotEnd` in `internal/storage/store`.
