# Values that a swarm's only depot had listed pass for copied, if others join and damage then takes both their files

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a swarm of one that lists superseded or lapsed values, a second depot that joins in the seconds before the first lets go of them, and damage to both files of that list before the newcomer has a copy. A moment later, that damage would have taken them anyway.

**Found by:** history 7852 of CI's 9,600. The kind and rank are model-labelled.

## The cause

While a depot is alone, a segment needs no copy to become owed, and the depot then forgets that it made it (`Aside.promote`). `Aside.Kept` passes over an owed segment that the disk lacks, since as a rule others have it, and `Aside.Lost` reports only drafts.
So the caller lets go of values that it could have added again.

## What was tried

[A patch](../patches/sole-depots-values-pass-for-kept-once-damage-takes-them.patch) remembers each segment that became owed with no copy, until it is copied or `Kept` has said yes. If its files go meanwhile, `Kept` says no, and `Lost` has the caller add the values again.
With it the reproduction and history 7852 pass, as do the tests of `protocol/aside`.

It is left out because it changes every history in which such a segment goes missing, if only for a moment, and the others have not been played with it. Nor have the tests of `replica`.
The list still names the segment that is gone, so by reading it raises the alarm for a loss, though the values are back.

## The test

`lab/bugs/testdata/sole-depots-values-pass-for-kept-once-damage-takes-them` stages it in a simulated swarm, and is expected to fail.
