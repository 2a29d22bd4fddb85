# A document is called final though no epoch shows it, if the batch that created it was waiting at the last epoch and has since lost

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** In format 10, it took a batch with a condition that created a document, a plain edit of that, and an epoch that held both but lacked something that the batch built on.

**Found by:** history 5100891 at `e03f1bce`. The kind and rank are model-labelled.

## How it showed

A scan gave the plain edit's fields with `final`. The batch could still have stood, and added its counter.

## The cause

A read calls a document final at once if it has no changes beyond the epoch, and no transaction in force (`State.Provisional`). But while the creating batch waits there is no document, and once it falls the plain edit backs the creation. So a verdict alone made the document appear.

## The fix

A document whose creator has fallen, but not for good, is provisional, and is then compared with the epoch's. It costs one look-up for each creation of a document that has transactions, whatever the number of writers.

## The test

`TestABackedDocumentIsProvisionalIfItsEpochLeftItsCreatorWaiting` in `internal/crdt`.
