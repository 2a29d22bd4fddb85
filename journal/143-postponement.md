# A slow clock's deadlines are put off

**Status:** in use.

**Summary:** a deadline that a node sets before anybody has checked its clock is *unsure*. No fold takes a document by one until its `ttl` has surely run out, and the node puts it off if its clock proves slow. Where nobody can know, the values are listed as lapsed.

## The problem

A deadline is its writer's time plus the `ttl`. A machine whose clock [stood still while it was off](bugs/clock-that-stood-still-shortens-a-ttl.md), and that starts cut off, sets deadlines that have passed already. Nothing on its disk says so.

## The options

| Option | Verdict |
|---|---|
| Refuse a `ttl` until the clock is checked | Built first, for a clock known to be wrong. [It stopped holds](bugs/depot-with-a-wrong-clock-refuses-a-ttl.md) at every depot that was cut off |
| Hold the backlog back until it is corrected | Fails when the link drops between the two |
| **Mark the deadline, have folds wait, and write it again** | Chosen. Random histories then found six faults in it, which the bug's entry names |

## Whether it can go, now that nothing is destroyed

Two parts seemed only to prove an expiry safe.

| Part | Verdict |
|---|---|
| Folds wait for an unsure deadline | It stays. Without it the document lapses at the first epoch, and the postponement finds nothing to put off. A booking that is promised to show would need an operator |
| A deadline that only *may* be too early is contested, so that its values are quarantined | Gone from format 9, which ends [the needless entries of a right clock](bugs/right-clock-is-doubted-and-expired-values-are-listed.md). Only format 8 still does it (`State.contestsOnADoubt`) |

The first try at that was taken back. A list then had only what folds had taken, and folds still wait, so the booking was in no read and no list for the whole of its true `ttl`. `TestASlowClockTakesNoValueBeforeItsTime` failed at its 121st history. It became possible once [a list also showed what deadlines hide](140-lapsed-values.md#what-failed-and-wrong-guesses).

When format 8 goes, so can that contest.

## What it costs

A document with an unsure deadline stays in the snapshot, hidden, for up to one more `ttl`. A postponement is a write, so it changes the document's version.
