# After one batch, every claim on a free key was acknowledged and lost at once

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** Only after a batch that creates a key with no condition and deletes it with one.

## How it showed

Five puts with `If-None-Match: *` each answered 200. The key stayed absent, and all five were quarantined.

## The cause

The replay took the batch's plain creation to hold the key, though the same batch had released it. Later writers saw an empty key, and so did not name that creation.

## The fix

A part that leaves its key empty holds nothing by its creation. The simulator now puts conditions on keys that the same batch has edited.

A review reran the reproduction, and saw the test fail with the fix undone.

## What it cost

Nothing.

## The test

`TestAKeyThatABatchCreatedAndReleasedCanBeClaimed`, in `internal/crdt`.
