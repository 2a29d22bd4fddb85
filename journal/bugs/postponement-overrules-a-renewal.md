# A postponed deadline can overrule another depot's renewal

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a depot with a slow clock, and another that renewed the document before the first had learnt the time. The document then expired too soon, and its values were listed.

**Found by:** a developer, in random histories of postponement.

## How it showed

One of 20,000 random histories of postponement showed it.

## The cause

The postponed deadline had a timestamp one after the old one's. So may a renewal that had seen the old one, and the writers' ids broke the tie.

## The fix

The copy keeps the old timestamp, and wins by its number alone.
If the depot has restarted, and its new writer has the lower id, no such place exists. The copy then goes before the old deadline if a renewal has the next timestamp, and so only contests it.

## What it cost

Nothing.

## The test

`TestAPostponementLosesToARenewalThatSawTheOldDeadline` in `internal/crdt`.
