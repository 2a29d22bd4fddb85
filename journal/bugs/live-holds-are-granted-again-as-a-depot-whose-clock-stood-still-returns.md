# As a depot whose clock stood still returns, it reads its own live holds as absent for a moment, and grants them again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took holds that were granted while cut off, after a power cut in which the clock stood still, and a rival that asks just as the link returns. That moment lasted one sync for each 64 holds.

**Found by:** a model testing clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, T10, T15. A hold of an hour, a second old, got 404 at the depot that had granted it, and another ship's claim there got 200. The swarm ended with the second ship, and listed the first as `expired`. `f4a07a2b` does the same.

## The cause

The node takes its neighbours' time at once, and the job `postpone` puts its unsure deadlines off only afterwards. Reads and claims go by the written deadline meanwhile.

## The fix

A node reads its own unsure deadlines as they will be once it has put them off. Each view and each write asks the clock for its *lags*: the ranges of its changes that a slow clock made, and by how much.
The clock works those out from the very reading that the view goes by, so they hold before the record has followed the leap, whether neighbours or a time service caused it.

The [grace](../450-a-grace-for-time-in-doubt.md) as it was would not do: this leap only corrects one node, so it would bring back other depots' holds that have really expired.

Other depots know nothing of the lags, so they [still go by the written deadline](others-grant-the-live-holds-of-a-depot-whose-clock-stood-still-as-it-returns.md) until the postponement reaches them. An error of under 30 s makes no lag, unless the node had cause to doubt its clock.

## What it cost

No format changes. A node with no unsure changes loads one more pointer for each view and each commit, however many writers there are. One with some also reads the steady clock. That was not timed.

## The test

`TestADepotShowsItsHoldsFromTheMomentThatItsSlowClockIsMended` in `internal/replica` fails without the fix. `lab/bugs/testdata/live-holds-are-granted-again-as-a-depot-whose-clock-stood-still-returns` plays it on real nodes.
