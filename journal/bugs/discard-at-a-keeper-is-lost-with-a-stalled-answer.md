# A discard at a cut-off keeper was undone, if the keeper's answer to the owner was lost

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a discard or a retry of a superseded value at a keeper during a short outage, while a request of the owner's was on its way.

**Found by:** a tester of the fixes, on real nodes.

## How it showed

Links stalled for 10 s. One value was discarded at its owner, and another at a keeper. Once the links were back, the second was listed again at all three depots.
[Notices](discard-is-undone-while-its-keeper-is-away.md) have since hidden this, except where an owner has as many of them as the swarm carries.

## The cause

A keeper forgot its discards as it put them into an answer. The stalled request arrived after the owner had given up on it, so nobody read that answer, and the keeper had nothing left to hand back.

## The fix

An answer makes a keeper forget nothing. It forgets a discard once the owner has confirmed the hand-back, or has named that very change in a `settle`.
A depot that fetches discards with `settle` repeats each page in its next request, once it has that on disk. Merely to read them would not do there: the asker goes on until none are left, and nothing is handed back to a removed owner.

## What it cost

A discard may cross the link twice. `settle` has the same fields but a new rule, within protocol 9.

## The test

`TestADiscardOutlastsAnAnswerThatIsLost` and the two after it, in `internal/daemon/superseded`. Because of the notices, it passes without this fix too.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestADiscardAtAKeeperHoldsWhileThatKeeperIsAway`.
