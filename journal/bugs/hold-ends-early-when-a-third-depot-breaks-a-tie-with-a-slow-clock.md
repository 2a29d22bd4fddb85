# A hold ends early if it was taken while two depots went by the slower of their clocks, and its node is away when a third breaks that tie

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a depot that boots 2 to 30 s slow while another of three is down, and a holder that is out of touch when that one returns. The hold ends early by the clock's error, and can be granted again.

**Found by:** a model testing the fixes to clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, T10, T15. A ship's hold of 35 s read as absent after 10 s, at a fresh depot whose clock was always right, and a claim on it got 200.
The tester also saw a linked leaf keep the right time for about 8 s after its upstream had gone back, and read that one's new holds as absent meanwhile.

## The cause

By reading, a leap ahead that undoes a leap back gives no [grace](../450-a-grace-for-time-in-doubt.md), even to deadlines that were set between the two.
`Grace.End` takes a write from just after the leap back for one from before it. And once that leap has been dropped, `follow` takes it off the next one.

## What has been tried

For leaps of up to 30 s, a deadline whose time may lie on either side of the leap back got the whole grace, and a leap back that had been dropped was not taken off the next. That passed the reproduction.
But holds from just before both leaps then lasted too long, and four cases of `TestAHoldLastsAsLongAsItWasAskedToWhenClocksAreSet` failed. A timestamp cannot tell the two kinds apart.

## What is left to try

A leap back could record which changes the node held then. Their deadlines surely came before it, and only the rest would get the whole grace.

## The test

`lab/bugs/testdata/hold-ends-early-when-a-third-depot-breaks-a-tie-with-a-slow-clock`, on real nodes, is expected to fail.
