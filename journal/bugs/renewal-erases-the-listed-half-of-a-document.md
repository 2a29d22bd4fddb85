# Renewing or deleting a document erases the entry of an expired creation that had merged with it

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes two depots that create one key at once with different lives, a write at one after the shorter has run out, and then a renewal, delete, retry or discard on that key before the next epoch.

## How it showed

A review of [the rule for merged creations](clearing-erases-half-of-a-merged-document.md) played random stories, and required that no write take another entry off the list. About one in 200 failed.
In the shortest, the shorter creation was listed as `expired`, since its deadline had raced a longer one. A patch with a `ttl` then renewed the document, and the entry was gone.

## The cause

The entry was listed only because of an Expiry in the other creation, which lives on. A renewal writes over that, and a delete or a discard takes it. So does a fold that ends that creation first.
And if the creation with the longer Expiry was the one that had been cleared, it did not contest the other's deadline at all.

## The fix

A write or a fold that sees such a contest records it in the cleared incarnation, as a flag of a clearing (`crdt/deadline_contest.go`). A creation that was cleared alone goes on contesting the document that it had merged with.

The first draft's record was an ordinary clearing. Beside the void ones of a fast clock it hid a live document, so it now hides nothing by itself.

## What it cost

A flag in an End, and one more End from each depot that writes to such a key before it has another's. An entry that has been recorded so stays listed even if the longer deadline later loses.

## The test

`contest_test.go`, in `internal/crdt`.
