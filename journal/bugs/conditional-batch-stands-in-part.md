# A batch with a condition stood in part, if another depot deleted one of its documents

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** Anyone who sends conditional batches that edit documents which other depots delete or replace.

## How it showed

A depot booked a slot and a crane in one batch, while another deleted the slot or saved it with `If-Match`. The ship got the crane, and the slot's part was quarantined alone.

## The cause

The replay saw only transactions, so it knew nothing of a plain delete. And it passed any part that claimed nothing. The model looked for torn batches only under the reason `lost-claim`.

## The fix

A conditional put no longer ends a document: see [the entry on removals](removal-vanishes-under-a-conditional-put.md). For deletes, `crdt/txn_ends.go` has the rule. A batch's record names the incarnations that it edits, and an `End` names the undecided transactions that its writer saw there.
The replay reads the `End` entries of just those keys. A batch falls whole to a delete that had not seen it, whichever came first, unless that delete is part of a conditional write too. Then they are rivals, and the later falls.
An epoch remembers a delete for as long as a batch that it saw is undecided.

Three other ways lost. Giving every delete a record would fill the replay's memory with them. Deciding in the fold would leave the batch torn until the next epoch. Letting a later conditional delete fell an earlier batch would make each verdict depend on the other.
The first version missed deletes in runs that go straight into a table, which the simulator showed at once. It also had a batch that claimed a field name every creation that made up its document, while its claim names one. A repeated delete then fell at its own depot.

A batch that is already final still loses that one document to a late delete, since the claim must stay and the delete must win.

A review saw the tests fail without the rule, and found no batch torn by a delete in 300,000 short stories. It found that [a deadline still tore one](deadline-tears-a-provisional-batch.md), and that [the abridged cache hid a batch from a delete](delete-of-an-abridged-document-fells-batches.md).

## What it cost

A conditional delete can now lose to an earlier batch that edited its document without a condition. So can the retry of a quarantined delete, whose entry then stays.
A transaction in the codec's sample of bookings takes 20 bytes instead of 18. The judge passes over the rows of every span to find deletes, and a fold reads its changes twice if such a batch is among them. The `End` and the record each gain a list.

## The test

`TestABatchFallsWholeToAnEarlierDelete` and six more in `internal/crdt/txn_ends_test.go`, `TestABatchFallsWholeToAPlainDelete` in `internal/storage/store`, and `checkNotTorn` in the model.
