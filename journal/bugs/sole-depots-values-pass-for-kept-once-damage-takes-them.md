# Values that a swarm's only depot had listed pass for copied, if others join and damage then takes both their files

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a swarm of one that lists superseded or lapsed values, a second depot that joins in the seconds before the first lets go of them, and damage to both files of that list before the newcomer has a copy. A moment later, that damage would have taken them anyway.

**Found by:** history 7852 of CI's 9,600. The kind and rank are model-labelled.

## The cause

While a depot is alone, a segment needs no copy to become owed, and the depot then forgot that it had made it (`Aside.promote`). `Aside.Kept` passed over an owed segment that the disk lacked, since as a rule others have it, and `Aside.Lost` reported only drafts.
So the caller let go of values that it could have added again.

## The fix

A depot remembers that it made a segment until that is copied, or `Kept` has said yes. If its files go meanwhile, `Kept` says no, and `Lost` has the caller add the values again.
A first patch kept a second set for such segments. The set of drafts does as well, and so two conditions became simpler.

## What it cost

Values may be added twice, if damage takes a segment in the moment after its first copy. The list still names the segment that is gone, so by reading it raises the alarm for a loss, though the values are back.

## The test

`TestValuesThatNoDiskHasAreNotKept` in `lab/sim`.
