# A retry by filter drops a value in favour of the one that it had replaced, if its writer's clock was behind

**Status:** open

**Rank:** 2, lost data

**Exposed:** It can happen if you retry by filter twice on one deleted document, and a field was overwritten sooner than the depots' clocks differ. Retrying the entry by itself is safe.

## How it showed

One depot wrote a field of a deleted document. Another, whose clock was 1.5 s slow, saw that and overwrote it. The first value was retried before the second arrived. A retry by filter then settled the second without writing it, so it neither showed nor was listed.
That also happens when the retried value has since been deleted. [Noting every retried value](bug-bulk-retry-erases-a-value-retried-earlier.md) brought both in. The bug that it fixed needed no wrong clock, so it stays.

## The cause

`earlierRetries.outdate` goes by timestamps alone. It asks neither whether the entry's writer had seen the noted value, nor whether that value is still there.

## The fix

None has been built. A note should name the change that wrote its value, and outdate no value that names that change or lies in the document that the retry made. Or a retry by filter should leave listed whatever it does not write.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/bulk-retry-drops-a-value-for-the-one-that-it-replaced`.
