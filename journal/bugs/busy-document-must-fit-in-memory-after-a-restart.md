# A busy document's whole history must fit in memory, at a fold and at its first read after a restart

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen once one document has taken some millions of conditional writes or waiting batches with no epoch, which at 50 a second is about a day.

## How it showed

After 30,000 such writes and a restart, the first read of the document held 620 to 740 bytes for each of them at its peak. By that measure a day at 50 writes a second needs about 3 GB, and two days need more than a depot has. No run went that far.

The fold also takes the document whole, and every node folds. So does a scan that passes it, and its first read after a swap or after an old transaction has fallen.

## The cause

Only the cache keeps a document abridged. The overlay has the entries of every transaction, and the merge can abridge or fold them only once it has them all in one slice.

## The fix

At first only the waiting was mended: a write that must read such a history is drafted outside the queue, so that other writes go on.

The memory was profiled, and no one copy stands out. The first read peaks at about 400 bytes for each write and the fold at about 660, spread over decoding, joining and resolving. The overlay also takes a document whole whenever it merges tables or makes a run, so mending the read and the fold would not be enough.
A cut short of the proposer's clock is no way out either, since a table has joined a writer's changes and cannot part them again.

A second attempt took out the copies that were not needed: the cache's own, and the room that a read and a fold set aside for entries that they then drop.
After 60,000 conditional increments the first read now peaks at 527 bytes for each, where it took 726, and the fold at 597, where it took 944. That is one run of each, and still no bound.

[Series](setting-a-busy-total-names-every-batch.md) have since spared a set, a delete or a claim of a busy total from reading that history. They do nothing for the first read or the fold, and no further attempt was made on those.

What is left to try: let a table split a document over several blocks, in the order of its transactions. Merges and runs could then stream it, and a read could abridge it a part at a time, as the cache does when they arrive.
The fold needs a rule of its own for adding up such parts, which gives the same bytes however they were stored.

## What it cost

Nothing so far.

## The test

`TestAWriteThatReadsALongHistoryHoldsUpNoOther` in `internal/storage/store` shows that other writes go on. The reproduction is `lab/bugs/testdata/busy-document-must-fit-in-memory-after-a-restart`.
