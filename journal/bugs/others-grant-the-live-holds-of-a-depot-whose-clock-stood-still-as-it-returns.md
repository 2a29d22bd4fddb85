# As a depot whose clock stood still returns, other depots read its live holds as absent for a moment, and grant them again

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes holds that were granted while cut off, after a power cut in which the clock stood still, and a rival that asks another depot just as the link returns. That moment lasts one sync for each 64 holds.

**Found by:** a model fixing [the same fault at the holds' own depot](live-holds-are-granted-again-as-a-depot-whose-clock-stood-still-returns.md), on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, T10, T15. A hold of an hour, a second old, got 404 at another depot, even with its change in `Tideline-After`. Another ship's claim there got 200.

## The cause

The holds travel at once, and their postponements follow. Only their own depot knows how slow its clock was.

## What is left to try

The fix for the holds' own depot does not reach this, and no other has been tried. That depot could send its lags ahead of its changes, for every relay to pass on.
Or it could keep those changes back until it has put them off, and send both as one. That would delay its backlog, and the postponements could still arrive in a later batch.

## The test

`lab/bugs/testdata/others-grant-the-live-holds-of-a-depot-whose-clock-stood-still-as-it-returns`, on real nodes, is expected to fail.
