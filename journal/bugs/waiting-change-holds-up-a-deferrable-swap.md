# In a sink's table, a swap under a `DEFERRABLE` constraint waited beside an unrelated change that had to

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took rows that may not be emptied, as with a `NOT NULL` field, and another change that the database refused. The rows stayed out of date, which was logged. No document was affected.

**Found by:** a developer, by reading, and then on a real node.

## How it showed

Two bookings swapped cranes. A third, whose key lay between theirs, had no crane and was refused. All three waited, though the documents said that `DEFERRABLE` lets such a swap through.

## The cause

The sink finds a refused change by halving, and that parted the two. Each was then refused alone.

## The fix

As a last try, the changes that a deferrable kind of constraint has refused are written as one. If that is refused, the error names a value. The changes that were refused alone for that value are left out, and the rest are tried again.
No row is emptied, and each try is all or nothing.

## What it cost

Up to 64 more tries of at most 1,000 changes, whenever waiting changes are tried. So such a swap may still wait, and be logged, beside more than 60 real conflicts, or if one of its values is also claimed by a third document.

## The test

`TestSinkMakesADeferrableSwapBesideChangesThatMustWait` in `e2e`.
