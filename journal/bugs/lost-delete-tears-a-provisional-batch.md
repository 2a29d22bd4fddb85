# A conditional batch stands in part if it raced a delete that damage has destroyed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes damage to every copy of a delete, a later claim on that key by the same depot, and a batch with a condition that edits the old document elsewhere. The edit is quarantined, and the rest of the batch stands. Nothing is lost.

## How it showed
The simulator met it once in about 800 histories that aim damage at both files of the log.

## The cause
With the delete gone, two creations of the key stand, and `State.chooseRoots` in `internal/crdt` lets the claimed one oust the other. The replay knows nothing of that. It fells a batch only for an entry that ends the document, and there is none.

## The fix
The claim's record says which creations its writer saw deleted, and it has no turn until those deletes have arrived or been given up. If the replay then finds no End, the claim speaks for the lost one (`crdt/txn_ends_lost.go`).
Only the End said which batches its writer had seen, so the record now repeats that. The others fall whole.

A first version went by the claim whatever its verdict. A tale showed that this refused batches on a document that had come back because the claim fell. A batch whose turn comes after the claim's now falls only if the claim stands.
It also took a document that had been cleared away for one whose delete was lost, which the simulator met. The record now says which were really deleted.

## What it cost
A claim on a key that was plainly deleted has a few more bytes, and a dot for each writer whose undecided batches that delete saw, until an epoch holds that delete. The replay keeps one more item for each such delete.
After such damage, a batch that the delete had seen falls too, if its depot deleted yet another document on that key before claiming it. And if the old document comes back although the claim stands, conditional batches on it are refused until an epoch holds the claim.

## The test
`TestABatchStandsOrFallsWholeBesideADeleteThatDamageTook` and `TestABatchMayEditADocumentWhoseDeleteIsLostOnceTheClaimHasFallen` in `internal/crdt`, and the tale `claim-calls-a-fallen-creation-dead`.
The reproduction is `lab/bugs/testdata/lost-delete-tears-a-provisional-batch` (at `ad775b05`).
