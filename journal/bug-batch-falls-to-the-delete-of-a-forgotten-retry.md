# A batch with a condition is refused, because a delete once took a retry that has fallen

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** The batch had to edit a document that a retry created, on a key where an earlier retry had been deleted and had then fallen. It got 409 for as long as that delete was kept.

**Found by:** a tester of the merge, in a tale of retries, and the simulator.

## How it showed

A batch whose condition held, and that had no rival, fell at once at its own depot.

## The cause

Such a batch falls to a delete that took any retry of the key, unless its record calls that retry harmless. Its writer names the retries that the document has. But an epoch forgets one that has fallen, while the delete still lists it.

## The fix

The replay passes over a retry that an epoch has decided, unless the snapshot has it standing (`Replay.endsNoTwin`). One that fell never ended a twin.

## What it cost

The replay keeps a short item for each final retry, on the keys that such batches edit.

## The test

`TestABatchDoesNotFallToTheDeleteOfAForgottenRetry` in `internal/crdt`.
