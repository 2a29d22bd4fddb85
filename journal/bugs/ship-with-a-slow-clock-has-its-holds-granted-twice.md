# A leaf or spoke whose clock is up to 30 s slow is never corrected, and its holds are granted again early

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It took a clock that was 2 to 30 s slow, at a leaf or at a depot whose only neighbour is a hub.

**Found by:** a model testing clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, T15. A ship's hold of 30 s was granted to another after 5 s, with no alarm. `f4a07a2b` does the same.

## The cause

With one neighbour the node saw a tie, which the earlier clock wins. The hub saw none, since its other neighbours agreed with it, or it does not count a leaf. So each kept its own time.

## The fix

A node's only neighbour speaks for the others, if they bear it out (`poll.onlyHub`). The node goes by the time that this neighbour goes by.
A hub with as many slow spokes as right clocks does see a tie, and goes back. So that they do not keep changing places, a node that has gone back waits 5 s before it follows its hub ahead.

## What it cost

Nothing for a write. The leaf of an upstream that is not sure of the time still sees a tie, until that has been checked.

## The test

Each of `TestASpokeWithASlowClockGoesByItsHub` in `internal/replica` and `TestALeafsClockThatIsSomeSecondsOffChangesNoHold` in `lab/leafsim` fails without the fix. `lab/bugs/testdata/ship-with-a-slow-clock-has-its-holds-granted-twice` plays it on real nodes.
