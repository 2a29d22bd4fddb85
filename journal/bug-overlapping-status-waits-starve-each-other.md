# Several `status --wait` at one depot can keep each other from returning

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It takes about three waits at once, at a depot on a slow link that holds superseded values. They time out though all is safe. Run one at a time.

**Found by:** a tester who attacked the fix to confirmations, on real nodes.

## How it showed

Four idle depots had a round trip of 0.6 s. One wait took 5 s. Of three that began 1.5 s apart, some or all timed out.

## The cause

Each confirmation forgets all that the keepers have said. The other clients' next status then shows unsafe lists, so they start again, and forget it all in their turn.

## The fix

None has been tried. A confirmation could note when it began and wait for answers to later questions, without forgetting the earlier ones.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/overlapping-status-waits-starve-each-other`, which is expected to fail.
