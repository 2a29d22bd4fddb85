# A busy document's whole history must fit in memory, at a fold and at its first read after a restart

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen once one document has taken some millions of conditional writes or waiting batches with no epoch, which at 50 a second is about a day.

## How it showed

After 30,000 such writes and a restart, the first read of the document held 620 to 740 bytes for each of them at its peak. By that measure a day at 50 writes a second needs about 3 GB, and two days need more than a depot has. No run went that far.

The fold also takes the document whole, and every node folds. So does a scan that passes it, and its first read after a swap or after an old transaction has fallen. If that read is for a write, other writes wait meanwhile.

## The cause

Only the cache keeps a document abridged. The overlay has the entries of every transaction, and the merge can abridge or fold them only once it has them all in one slice.

## The fix

None has been tried. What is left to try: abridge a document a part at a time as it is read from the overlay, in the order of its changes, as the cache does when they arrive. And let a proposer name a cut short of its clock, so that a long history is folded over several epochs.

## What it cost

Nothing so far.

## The test

It has none in the ordinary suite. The reproduction is `lab/bugs/testdata/busy-document-must-fit-in-memory-after-a-restart`.
