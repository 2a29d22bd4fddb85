# If two depots retry two entries for one field in opposite orders, the field loses both values

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took two depots that were out of touch, each retrying the same two entries by their ids, in different orders. No release had it.

## How it showed

A review of [twins](delete-after-a-double-retry-is-undone.md) quarantined `{"x":3}` and `{"x":4}`. One depot retried the first and then the second, and another the reverse. The document ended as `{}`, with no conflict and no entry.

## The cause

Whatever replaces a copy replaces its twins. Each value had replaced a twin of the other, so both went. The model allowed any copy to be gone if a twin had been replaced, and so passed it.

## The fix

A retry names the earlier copies that it writes over. If those names lead round in a ring, the copies in it take no twins (`crdt/retry_rings.go`). Each depot's last retry then shows, or is listed as a conflict.
The model now refuses a ring of two as a reason for a value to be gone, and no longer demands that a value in a ring is.

A review found that [a write between two retries hid the ring](ring-with-a-write-in-between-loses-every-value.md). That is fixed, and so is [a ring that closes after an epoch](ring-that-closes-after-an-epoch-empties-a-field.md), whose fix replaced this rule.

## What it cost

A byte in each retry, and about 12 bytes and a path for each copy that it writes over. The format of a Settle changed.

## The test

`TestRetriesInOppositeOrdersLoseNoValue` in `internal/crdt`, and the tale `retries-in-opposite-orders` in `lab/sim`.
