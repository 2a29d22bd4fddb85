# A slow clock's deadlines are put off

**Status:** in use.

**Summary:** a deadline that a node sets before anybody has checked its clock is *unsure*. No fold takes a document by one until its `ttl` has surely run out, and the node puts it off if its clock proves slow. Where nobody can know, the values are quarantined. Lapsed values made none of this needless.

## The problem

A deadline is its writer's time plus the `ttl`. A machine whose clock [stood still while it was off](bug-clock-that-stood-still-shortens-a-ttl.md), and that starts cut off, sets deadlines that have passed already. Nothing on its disk says so.

## The options

| Option | Verdict |
|---|---|
| Refuse a `ttl` until the clock is checked | Built first, for a clock known to be wrong. [It stopped holds](bug-depot-with-a-wrong-clock-refuses-a-ttl.md) at every depot that was cut off |
| Hold the backlog back until it is corrected | Fails when the link drops between the two |
| **Mark the deadline, have folds wait, and write it again** | Chosen. Random histories then found six faults in it, which the bug's entry names |

## Whether it can go, now that nothing is destroyed

We expected to delete two parts that seemed only to prove an expiry safe. Both turned out to do more.

| Part | Without it |
|---|---|
| Folds wait for an unsure deadline | The document lapses at the first epoch, and the postponement finds nothing to put off. A booking that is promised to show would need an operator |
| A deadline that only *may* be too early is contested, so that its values are quarantined | We tried this, in format 9. It ends [the needless entries of a right clock](bug-right-clock-is-doubted-and-expired-values-are-listed.md). But folds still wait, so the booking is in no read and no list for the whole of its true `ttl`, and lapses only when it is of no more use. `TestASlowClockTakesNoValueBeforeItsTime` failed at its 121st history |

To have both, a depot would have to write that it has gone over a deadline and will not put it off. That is a new mechanism in place of an old one of five lines, and it would move a booking that may have been cut short from the quarantine into a list of thousands that ran out in good order. So it was not built.

## What it costs

A document with an unsure deadline stays in the snapshot, hidden, for up to one more `ttl`. If its depot never returns, it is in no list until then. A postponement is a write, so it changes the document's version.
