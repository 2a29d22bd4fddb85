# A field loses both values if a retry writes over a set that had replaced another depot's retry of the same entry

**Status:** open

**Rank:** 1, lost data

**Exposed:** It takes two depots that retry one entry, a third that sets the field after the first retry, and that set reaching the second depot ahead of that retry.

## How it showed

One depot retried `{"x":3}`, and another saw that and set `x` to 9. A third heard of the 9 alone, and retried the same entry over it. The document ended as `{}`, with nothing listed.

## The cause

The set replaced one copy, and so its twin. The twin had replaced the set. It is [a ring](bug-retries-in-opposite-orders-lose-both-values.md), but no retry in it had seen another's copy, so none names one.

## The fix

Naming the copies that were replaced before a retry [closed the other rings](bug-ring-with-a-write-in-between-loses-every-value.md), but not this one. Left to try: a retry notes the changes that are named by the values which it
writes over, and that it does not hold. A twin among those is in a ring. That covers one set in between; for several, it could note how much it holds of each writer in the field.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/retry-and-set-that-replace-each-other-empty-a-field`.
