# A batch that raced nothing was refused with 409, after a claim on its expired document had lost

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only if a depot has claimed an expired document and lost, at a time that another depot's clock has yet to reach, and that one then edits the document in a conditional batch.

## How it showed

A search of random stories with wrong clocks found a batch that fell at its own depot, which a store answers with 409 `conflict`. It would go on until the clock caught up.

## The cause

A batch yields to a takeover that has a later turn. Its writer had seen that takeover lose, but nothing put the batch after it.

## The fix

A write with a condition now comes after the takeovers of its document that it saw lose, if a clock might say otherwise.

## What it cost

One more dependency in such a write's record.

## The test

`TestABatchDoesNotYieldToATakeoverThatItSawLose`, in `internal/crdt`.
