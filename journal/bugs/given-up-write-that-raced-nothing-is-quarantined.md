# A write that damage took, and that an absent depot brings back, is quarantined though it raced nothing

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes damage to both copies of a write at its own depot, while every other depot that has it is away until the next epoch. Nothing is lost: retry the entry, whose reason is `recovered`.

**Found by:** a reviewer of the handling of damage, by reading.

## How it showed

A review of [the fix for writes that were hidden until every depot had been asked](sound-writes-wait-for-every-depot.md) compared it with the promises. A write that raced nothing must land, and `recovered` is not one of the four reasons for the quarantine.

## The cause

Once an epoch has counted a change as empty, no replica can apply it: its number is inside the cut. So the depot that has it lists it, which at least ends the same way everywhere.

## The fix

The plan was for that depot to retry the entry by itself, if nothing had written to its documents since. A trial showed that it cannot tell.
A lost batch created one document and set a field in another, and a ship left with it. In a second history its writer then deleted the document, and in a third it removed the field. Those later writes were sound, and an epoch folded them.
The ship found the same entries in all three, and listed the same. A retry brought back the deleted document and the removed field. That is a wrong answer, and worse than an entry that waits for an operator, so nothing was changed.

A second trial asked whether a retry would be safe at least where the document is provably untouched, as a snapshot's stamps might show. It would not be, since the write that replaces it may still be at sea.
Two ships heard a lost write, and one of them then removed its field, set it afresh, or deleted its document. The other returned first, and its entry was retried. When the first ship returned too, the lost value showed in all three cases, and the quarantine was empty.
Its edits name the original, and the retry's copy has no tie to that. So no test at the time of the retry can make it safe.

Left to try, and all of it is needed:

- A fold must keep for good every tombstone that names a writer with a hole, as it does while a change is still to come. The trial merge would then be exact.
- Whatever replaces the original must replace its copy, however late that arrives.
- Two depots' listings of one lost value must be twins, as their increments are. Otherwise a depot that returns later writes the value again, after its first copy has been deleted.
- The listing and the retry must be one write, for all the documents of a batch. A lost write with a condition must stay listed.

## What it cost

Nothing so far.

## The test

The reproduction is `lab/bugs/testdata/given-up-write-that-raced-nothing-is-quarantined`.
