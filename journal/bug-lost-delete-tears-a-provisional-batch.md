# A conditional batch stands in part if it raced a delete that damage has destroyed

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes damage to every copy of a delete, a later claim on that key by the same depot, and a batch with a condition that edits the old document elsewhere. The edit is quarantined, and the rest of the batch stands. Nothing is lost.

## How it showed
The simulator met it once in about 800 histories that aim damage at both files of the log.

## The cause
With the delete gone, two creations of the key stand, and `State.chooseRoots` in `internal/crdt` lets the claimed one oust the other. The replay knows nothing of that. It fells a batch only for an entry that ends the document, and there is none.

## The fix
None has been tried. The claim's record already says that its writer saw the old creation deleted. The replay could take that for the missing delete, once the clock covers all that the claim waited for and no End has come.
That is not enough by itself. Only the lost End said which batches its writer had seen, so the claim would also lose to a batch that it never raced. Its record would have to repeat that list.

## What it cost
Nothing yet.

## The test
There is only the expected failure. The reproduction is `lab/bugs/testdata/lost-delete-tears-a-provisional-batch/run`.
