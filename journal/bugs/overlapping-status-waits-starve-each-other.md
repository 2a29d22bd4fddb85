# Several `status --wait` at one depot can keep each other from returning

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes about three waits at once, at a depot on a slow link that holds superseded values. They time out though all is safe. Run one at a time.

**Found by:** a tester who attacked the fix to confirmations, on real nodes.

## How it showed

Four idle depots had a round trip of 0.6 s. One wait took 5 s. Of three that began 1.5 s apart, some or all timed out.

## The cause

Each confirmation forgets all that the keepers have said. The other clients' next status then shows unsafe lists, so they start again, and forget it all in their turn.

## The fix

A confirmation forgets nothing. Each takes a number, and goes only by the answers to questions that were put after it began. A plain status goes by the latest word of any age.

A lone wait also timed out now and then, at a round trip of 1.2 s. At a busy depot it always confirmed twice, and took 23 s where an idle one took 11. The answer gave the age of the oldest unshared change as of its end, and the command compared that with the time at which it had asked. It now takes a confirmed answer as of its arrival.
By reading, the question to the keepers also waited for the depot's backlog, and on a long route a busy depot always seems to have one. That could take up to a minute. A confirmation that has no values to send no longer waits for it.

## What it cost

Nothing. A confirmation still asks one depot after another, and takes about nine round trips if the depot keeps three lists.

## The test

`TestOneConfirmationDoesNotUndoAnother` and `TestAConfirmationAsksItsKeepersDespiteABacklog` in `internal/daemon/superseded`, and `TestOneSlowConfirmationIsEnough` in `internal/cli`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestOneConfirmationDoesNotUndoAnother`.
