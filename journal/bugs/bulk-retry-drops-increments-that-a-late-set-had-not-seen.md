# A retry by filter can replace increments that were retried earlier, though the set that it writes had not seen them

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It can happen only if you retry a deleted counter's increments, and then retry by filter a later set of that counter which another depot brings afterwards.

## How it showed

One depot added 1 to a counter of a deleted document, and another then set it to 100 without having seen that. Retried together they give 101. If the increment is retried before the set arrives, they give 100.
Increments are also dropped if an object that was written later is retried first, and still later increments then bring the counter back.

## The cause

Increments that are listed beside a set cannot have been seen by it. Once they have been retried, a fold drops the set's record of what it saw, so nothing says whether a late set had seen them. The retry then goes by the times.

## The fix

A retry by filter no longer replaces retried increments, and times no longer decide. The copy of a set notes which increments its original had seen, the copies of increments note which they are, and the counter leaves out just those in both.
A fold keeps a quarantined set's record of what it saw. Increments that cannot be added to a later value are written all the same, and are listed as a conflict, as they would be with no delete.

A review reran the reproduction, and had two depots retry a set and an increment in opposite orders, with an epoch at every step. The sum was right.

## What it cost

A snapshot keeps a deleted counter whole while a set of it is listed. Such increments show as a conflict until the field is next written.

## The test

`TestARetryInBulkGoesByWhatTheWritersHadSeen` and `TestRetriesInBulkGiveWhatTheWritesWouldHave` in `internal/crdt`.
