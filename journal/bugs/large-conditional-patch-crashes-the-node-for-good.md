# One large conditional patch was acknowledged, and then crashed its node at every start

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes one write with a condition whose claimed paths come to over about 12 MiB.

## How it showed

A patch of 690 KB with `If-Match` got 200. A second later the node panicked while packing a run, and did so again after every restart. None of its later writes left it.

## The cause

A transaction's record is one row, which spells out every path that it claims. The store did not measure it, a block of a run could hold only 16 MiB, and the relay turned the codec's error into a panic.

## The fix

A long row now has a block to itself, so such a write travels. The limits on a write are in `crdt`: 64 MiB for a record, which any one edit fits, and 384 MiB for all its rows. The store checks them before it logs anything, and the codec and the log do not compile unless they have room for that much.
If a span cannot be encoded all the same, the relay raises an alarm, tries again every 10 s, and goes on passing other writers' changes.

## What it cost

Runs have version 7. A batch past either limit gets 413: past the first it used to crash the node, and the second needs hundreds of thousands of claimed fields under keys of a kilobyte.

## The test

`TestALargeConditionalWriteTravelsOrIsRefused` in `internal/storage/store`, and `TestAChangeThatCannotBeEncodedRaisesAnAlarmAndStopsNoOtherWriter` in `internal/protocol/relay`.

## The review

The reproduction holds, and the test fails if a long row gets no block of its own. Reading the limits found no gap. A record near 64 MiB was not tried on real nodes.
