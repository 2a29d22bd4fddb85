# `carry-over` neither adds nor lists the forked side's increments of a counter that both sides had, once its document has lapsed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a fork, and a counter with a deadline that passes before the carry-over. It is the same on f4a07a2b.
Promise: BK8, every write of a forked side is applied or listed; docs/runbooks/fork.md: a lapsed value whose write the kept side never had "is listed".

A day's total is set to 10 before the fork. The forked side adds 100, and its lapsed list has 110.
Expected: 110 is under fork/listed/, or on the kept side's lapsed list.
Got: no step for the key, and exit 0. The kept side's list has 10, so the 100 goes when the forked side is wiped.

With --control the deadline has not passed.

## The cause

an incomplete fix of carry-over-leaves-out-lapsed-values. A lapsed counter is one number in the entry of whoever set it, and readHeld
(internal/cli/fork/held.go) skips an entry if the kept side has had its `change`, which does not name other writers' increments.

## The fix

A lapsed value that has other writers' increments is listed unless the kept side's lists have the same value.
A value that an older release put on a list does not say that it has such increments, and [needed a rule of its own](carry-over-drops-the-increments-of-a-counter-that-an-older-release-listed.md). A run now reads the kept side's lists too; that was not timed.

## The test

`TestTheForkedIncrementsOfALapsedCounterAreListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-drops-the-increments-of-a-lapsed-counter` stages it on real nodes.
