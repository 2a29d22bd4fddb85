# A request that a link had held up raised a false alarm that a copy of superseded values had gone

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took discards while links dropped for some seconds at a time. The alarm passed, and nothing was lost.

**Found by:** a tester of the fixes, on real nodes.

## How it showed

Just after a link returned, a keeper said that the second copy of a depot's values had gone, though no node had stopped. It is what [the first fix for such alarms](discard-raises-a-false-alarm-of-lost-values.md) left.

## The cause

A request says how far its sender has the list. The receiver held that against how far the list went when the request arrived. So one that had been held up, and overtaken by a later one, made its sender seem to have lost values.
An owner made the same mistake about a keeper.

## The fix

Only the answer to a depot's own question says that a copy is short. A request that says too little makes the receiver ask at once, and the copy does not count as whole meanwhile. An owner asks even while its backlog holds up its visits.

## What it cost

One more question, so the alarm for a copy that has really gone comes a round trip later.

## The test

`TestARequestThatWasHeldUpDoesNotSayThatACopyIsShort` in `internal/daemon/superseded`, and `TestACopyThatHasReallyGoneIsMissedAndMadeAgain` for the other side.
The reproduction is `lab/bugs/testdata/discards-over-flapping-links-still-raise-a-false-alarm` (at `ad775b05`). It is a race, and showed the bug in two runs of four.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestAConfirmationDoesNotGoByAKeepersOldWord`.
