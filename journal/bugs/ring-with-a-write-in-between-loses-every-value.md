# Retries in opposite orders still emptied a field, if another write lay between two of them

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took two depots that were out of touch, each retrying the same two entries in different orders. No release had it.

## How it showed

One depot retried `{"x":3}`, set `x` to 9, and retried `{"x":4}`. Another retried 4 and then 3. The document ended as `{}`, with nothing listed. So it did if the write in between was a third retry, which only that depot made.

## The cause

[A ring](retries-in-opposite-orders-lose-both-values.md) was followed only through retries that wrote straight over each other, and only through copies that had twins.

## The fix

A ring is followed through all copies. And a retry also names the copies in its field that have been replaced already, unless an earlier retry has named them. The model allows a plain write in a ring.
A ring whose writers had not seen the copies is [another bug](retry-and-set-that-replace-each-other-empty-a-field.md).

Of 6,000 short stories of retries and sets, 227 had emptied the field, and none does now. One of 15,000 longer ones [still did](ring-that-closes-after-an-epoch-empties-a-field.md).

## What it cost

About 12 bytes and a path, once for each replaced copy whose field is retried again.

## The test

`TestRetriesInOppositeOrdersLoseNoValue` in `internal/crdt`: "a set in between" and "a single retry in between".
