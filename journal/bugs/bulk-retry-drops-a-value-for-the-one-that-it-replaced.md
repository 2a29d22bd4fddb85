# A retry by filter drops a value in favour of the one that it had replaced, if its writer's clock was behind

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It can happen if you retry by filter twice on one deleted document, and a field was overwritten sooner than the depots' clocks differ. Retrying the entry by itself is safe.

## How it showed

One depot wrote a field of a deleted document. Another, whose clock was 1.5 s slow, saw that and overwrote it. The first value was retried before the second arrived. A retry by filter then settled the second without writing it, so it neither showed nor was listed.
That also happens when the retried value has since been deleted. [Noting every retried value](bulk-retry-erases-a-value-retried-earlier.md) brought both in. The bug that it fixed needed no wrong clock, so it stays.

## The cause

`earlierRetries.outdate` goes by timestamps alone. It asks neither whether the entry's writer had seen the noted value, nor whether that value is still there.

## The fix

A note names the change that wrote its value. It outdates nothing once a writer that saw that value has replaced it, whatever their clocks said, and a fold writes that down before it drops the evidence.
Nor does it if the retried value's document has gone, or its field is empty.

A review found that two depots which retry in bulk at once can [still show the older value](two-bulk-retries-show-the-older-value.md), though the later is then listed.

## What it cost

A snapshot keeps what the removals of a lost claim name, which is a few bytes for each.

## The test

`TestARetryInBulkGoesByWhatTheWritersHadSeen` in `internal/crdt`.
