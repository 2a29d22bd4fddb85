# A batch that deletes a document and claims its key gets 409, after a write from a slow clock has lost there

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a depot whose clock was an hour slow, and three claims that had lost on two keys. The batch's condition holds, but it would lose at once, so a node refuses it with 409. Nothing is acknowledged or lost.

**Found by:** a developer, in one of about 15,000 fresh tales with deadlines.

## How it showed

A depot held all the writes of two others, and showed a document. It deleted that and claimed the key, in one batch, which fell at its own depot.

## The cause

A claim speaks for the delete before it if no End can be found, since damage may have taken that (`internal/crdt/txn_ends_lost.go`). Here the End was missing because its batch had lost in an epoch. The claim was sure to fall, but had its turn after the slow depot's batch, which therefore fell to a delete that never happened. The new batch's End undid that, and so brought back a rival that it had not named.

## The fix

A claim speaks for no delete if the snapshot says that something which it rests on has fallen (`Replay.restsOnTheFallen`). The slow depot's batch then stands from the start.

## The test

The tale `doomed-claim-speaks-for-no-delete`, in `TestTalesThatOnceFailed` in `lab/sim`. `lab/bugs/testdata/delete-and-claim-in-one-batch-is-refused-beside-a-slow-clock` (at `ad775b05`) passes.
