# A retry by filter adds to a counter's set an increment that the set had already replaced

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It can happen only if you retry a deleted counter's increments, and then retry by filter a set of that counter which had seen some of them, and which another depot brings afterwards.

## How it showed

One depot added 1 to a counter of a deleted document. Another saw that and set it to 100, and the first then added 10. With no delete they give 110. Retried as they arrived, they gave 111.
Before [retries noted every value](bulk-retry-erases-a-value-retried-earlier.md) they gave 100, which is wrong too.

## The cause

A retry's note has one sum and one time, that of the last increment. `earlierRetries.added` adds all of the sum to any set that is older.

## The fix

It is the fix for [its opposite](bulk-retry-drops-increments-that-a-late-set-had-not-seen.md): the counter leaves out just those retried increments that the set had seen.

A review reran the reproduction, and had two depots retry a set and an increment in opposite orders, with an epoch at every step. The sum was right.

## What it cost

Nothing more than that did.

## The test

`TestARetryInBulkGoesByWhatTheWritersHadSeen` and `TestRetriesInBulkGiveWhatTheWritesWouldHave` in `internal/crdt`.
