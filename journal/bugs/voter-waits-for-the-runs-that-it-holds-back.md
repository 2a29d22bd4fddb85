# A returning voter with many undecided claims waited 30 s for runs that it was itself holding back

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took 200,000 undecided claims or a restart from saved verdicts, and a return during a vote that needed that voter. The epoch came 30 s late, and the swarm could miss the minute.

**Found by:** histories 4025 and 7466 of CI's 9,600. The kind and rank are model-labelled.

## The cause

Such a depot takes no runs once the next epoch's hash is known. But a voter that lacks the cut's changes, and is catching up, waits `backlogWait` for them before it fetches the candidate instead.
The histories had few claims, and met this for [the same reason as another](runs-wait-for-an-epoch-that-has-no-quorum.md).

## The fix

A depot that has held runs back for 10 s no longer counts as catching up, and so fetches. A short gap may still close as live changes in that time. Not to wait at all may be better, and would redraw more histories.

## The test

`TestAVoterThatTakesNoRunsDoesNotWaitForThemToFold` in `internal/replica`.
