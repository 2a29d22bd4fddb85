# A claim on a deleted key loses to another depot's retry of the document that was deleted

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes two depots that are out of touch and restore one document, and an epoch that holds only one retry; a claim made after deleting the other is listed, and can be retried.

## How it showed

Two depots retried one entry, and an epoch took in one retry. The other depot deleted the document and claimed the empty key. The key ended empty, with the claim listed as `lost-claim`.

## The cause

The replay holds the claim to the creation that stands in the snapshot. It does not know that the delete has ended that as a twin. A conditional delete names what it restored (`part.restored`), but a claim after a plain delete does not.

## The fix

None yet. A claim on an empty key could name the originals of the deleted incarnations that it knows of, as a conditional delete does.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/claim-loses-to-a-twin-of-what-it-saw-deleted`.
