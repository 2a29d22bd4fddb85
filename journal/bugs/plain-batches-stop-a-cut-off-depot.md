# A cut-off depot that sent plain batches to a recently created document got slower with each, and refused writes within minutes

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It could happen to any depot that was cut off within an hour of another creating a busy document.

## How it showed

At 50 writes a second, on seven totals that another depot had just created, a node refused writes with 503 after 143 s.

## The cause

Such a batch must wait for the creation, so it is a transaction, and every transaction has slots of its own until an epoch holds it. Each read and write joined and resolved them all.

## The fix

The cache keeps such a document abridged (`crdt/cache_abridge.go`): the last two entries of each writer, field and kind, the first and last few dead incarnations, and the earlier increments added up. `State.Compact` now also drops the fields that such batches have removed.
[The next bug](busy-document-with-claims-stops-a-cut-off-depot.md) tells how that is kept right.

The first form of the rule for removed fields went by an entry's wear, and so dropped a value that only a conditional delete hid. The simulator found that, and `TestCompactingKeepsAFieldThatOnlyAClaimHides` holds it.
Letting a batch extend its writer's last transaction was considered and left: the record would grow with every key.

A review compared abridged and whole documents with clocks that step and caches that are compacted, and no read differed. A busy document [must still fit in memory whole](busy-document-must-fit-in-memory-after-a-restart.md) at a fold or after a restart.

## What it cost

The node stayed at 15 to 17% of a busy machine's core for the reproduction's 300 s, and no write waited over 0.13 s. The first use of a busy document after a restart or a swap still reads its whole history, once for all who ask, and so does each scan that passes it.
Setting such a total is [another bug](setting-a-busy-total-names-every-batch.md).

## The test

`TestPlainBatchesCostNoMoreAsAnOutageGoesOn` in `internal/storage/store` counts statements and cached entries for five patterns.
