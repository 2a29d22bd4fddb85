# A plain edit at a cut-off depot erased a document that the others had renewed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a document with a `ttl` that is renewed during an outage, and a write to it at the depot that is away.

## How it showed

A booking was renewed for a day, and was final. A cut-off depot saw the old deadline pass, and a client patched the key. After the return every node had only that patch. The booking was in no list.

## The cause

A write that found a document expired ended it just as a delete does, on the word of one depot.

## The fix

Only a fold takes what has expired, and only when its agreed time has passed the deadline. A write that finds a document expired leaves a *clearing*, which takes nothing (`crdt/deadline_clearing.go`).
Every node judges the clearing by the deadline that the document really has. If that was renewed or lifted, the clearing is void. The old document stands, and the new one merges with it, or loses if a claim had made the old one.

A write with a condition cannot leave that open, so it takes the old document over, and so does a later one on the new document. It falls if an epoch has the renewal. If it beats a renewal that no epoch has, as the contract says, all of the old document is listed.

Three drafts failed in the simulator. Judging together all that one write had cleared let one document's deadline speak for another's. A fold that ended one creation changed the verdict on another.
And a discard could take away the only sign that a deadline had been contested.
Fresh histories then found that a fold dropped entries of a cleared document that were listed, that one in doubt of the time expired a document whose deadline was not settled, and that a read could call a revived document final.

The model excused this loss whenever any writer had found the document expired, or anything was listed as `expired`. Both excuses are gone.
We also read history 5123 with deadlines, which had reported a silent loss. A retry there finds a permanent document, which is gone a second later: that is [the retry's hidden deadline](retry-gives-a-permanent-document-a-hidden-deadline.md).

On fresh seeds with deadlines, the old code and model failed 5 histories of 3,000 and 1 tale of 60,000. The new code and the stricter model failed 4 of 400 and 2 of 4,200.
Five of those six were faults of expiry, and are mended. The sixth is a refusal after damage. No long run has been made since.

A review tried deletes, retries, discards and merged creations against it. It found [a discard](discard-of-an-expired-entry-erases-a-renewed-document.md) and [a delete](delete-brings-back-an-expired-creation.md). [A merged document](clearing-erases-half-of-a-merged-document.md) and [increments](retry-of-expired-increments-takes-the-due-ones.md) lose values too.

## What it cost

The formats of an End, a lifetime and a transaction's record changed. A cleared document's values stay in the overlay and in runs until an epoch, where its own writer's used to be pruned.
A plain write that clears a document waits for the write that set the deadline, so it is a small transaction if that was another depot's since the epoch.
A renewal of a document that several depots created at once names each creation, in about 9 bytes. A new document is not `final` while the old one may come back.

## The test

`TestAPlainWriteDoesNotEraseADocumentThatWasRenewed` and the others in `internal/crdt/deadline_clearing_test.go`.
