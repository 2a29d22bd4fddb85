# A field loses both values if a retry writes over a set that had replaced another depot's retry of the same entry

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took two depots that retry one entry, a third that sets the field after the first retry, and that set reaching the second depot ahead of that retry.

## How it showed

One depot retried `{"x":3}`, and another saw that and set `x` to 9. A third heard of the 9 alone, and retried the same entry over it. The document ended as `{}`, with nothing listed.

## The cause

The set replaced one copy, and so its twin. The twin had replaced the set. It is [a ring](retries-in-opposite-orders-lose-both-values.md), but no retry in it had seen another's copy, so none names one.

## The fix

A retry also names the changes that it lacks, and that the values which it writes over had replaced. A twin among those is in a ring, so the second retry shows.
That [reached back only one write](ring-through-unheard-writes-empties-a-field.md), and a flag has since taken the place of those names.

## What it cost

About 12 bytes and a path for each such change.

## The test

`TestRetriesInOppositeOrdersLoseNoValue` in `internal/crdt`, and the reproduction `lab/bugs/testdata/retry-and-set-that-replace-each-other-empty-a-field` (at `ad775b05`).
