# A batch with a condition was quarantined at once, for a delete that its own depot had already seen

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a document that a retry had created, and an earlier delete on that key of what another retry wrote, which an epoch then felled. The batch was listed, and not lost.

**Found by:** a tester of the merge, in the random tales of retries.

## How it showed

`go test ./lab/sim -run 'TestTalesOfRetries$' -seed 74000983 -tales 4` failed with "fell at once, at its own depot". The batch had raced nothing.

## The cause

A batch that edits a retry's document falls to a delete that took any retry of the key, since that may be a twin. Its record excepts the retries that its writer knew to be harmless.
The writer listed those from their notes. But an epoch drops the notes of a retry that has fallen, while the delete goes on naming it. So the replay took it for one that the writer had not heard of.

## The fix

The writer also excepts each retry that is in its epoch, and that a delete which it holds took. A cache of a busy document keeps such deletes.
Such a delete may also arrive after the batch. So the replay passes over a retry that an epoch has decided, unless the snapshot has it standing (`Replay.endsNoTwin`).

## What it cost

A few bytes in the record of such a batch. The replay keeps a short item for each final retry, on the keys that such batches edit.

## The test

The tale `batch-follows-a-delete-of-a-forgotten-retry` in `lab/sim`, and `TestABatchDoesNotFallToTheDeleteOfAForgottenRetry` in `internal/crdt`.
