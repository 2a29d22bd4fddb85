# A retry can vanish if another depot retried a part of its entry and discarded the rest

**Status:** open

**Rank:** 3, lost data

**Exposed:** It can happen only if one depot retries a quarantine entry before all of it has arrived and then discards the rest, while another depot, out of touch, retries all of it.

## How it showed

It was found by reading, while [a retry was made to outlast a discard](bug-acknowledged-retry-vanishes-after-a-discard.md), and a story of the merge alone confirms it. The values that only the second retry had are neither shown nor listed.

## The cause

Two retries of one entry are rivals, even if one holds more of its changes. The later falls, and is not listed, since what it has beyond the first stays in the entry. The discard then takes that.

## The fix

Not tried yet. For an entry without increments, the longer retry could stand beside the shorter: that needs `upto` in the transaction's record and among the holders.
With increments it would count the shared ones twice. Those need a retry's copies to be named after the entry, which is also the fix for [a delete after a double retry](bug-delete-after-a-double-retry-is-undone.md).

## What it cost

Nothing yet.

## The test

There is none in the ordinary suite yet. The reproduction is `lab/bugs/testdata/longer-retry-falls-to-a-shorter-one`.
