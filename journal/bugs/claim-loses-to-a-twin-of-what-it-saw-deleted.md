# A claim on a deleted key loses to another depot's retry of the document that was deleted

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes two depots that are out of touch and restore one document, and an epoch that holds only one retry; a claim made after deleting the other is listed, and can be retried.

## How it showed

Two depots retried one entry, and an epoch took in one retry. The other depot deleted the document and claimed the empty key. The key ended empty, with the claim listed as `lost-claim`.

## The cause

The replay holds the claim to the creation that stands in the snapshot. It does not know that the delete has ended that as a twin. A conditional delete names what it restored (`part.restored`), but a claim after a plain delete does not.

## The fix

A claim on the whole key names the retries that it saw plain deletes take, and a retry's own record says what it has copied (`crdt/retry_provenance.go`). The replay compares the two, and passes over the creation of a twin, and the claims on that document, as it does those of any deleted one (`Replay.goesWithATwin`).
Once an epoch holds the delete, the snapshot says so and the claim need not. A conditional delete names what it takes in the same way. It used to go by the first original alone, which two retries of one entry need not share.

## What it cost

A retry's record repeats the changes and increments that it copied: about 10 bytes for each change, and 60 for each counter, counted from the format. A claim on the key has about 10 more for each such retry, and waits for it. The format of a record changed.
If an operator has meanwhile retried or discarded the deleted copies elsewhere, the twin is not ended, and the claim passes it all the same. That document is then listed, as if the delete had taken it.

## The test

`TestAClaimDoesNotLoseToATwinOfWhatItSawDeleted` in `internal/crdt`. The model no longer takes such a twin for a rival, and the tale `claim-passes-a-deleted-twin` in `lab/sim` broke that rule.
The reproduction is `lab/bugs/testdata/claim-loses-to-a-twin-of-what-it-saw-deleted` (at `ad775b05`).
