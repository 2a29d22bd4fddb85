# A late claim on a lost claim's version stands, if that one and a later claim of its depot have been discarded, and sixteen in all since

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a depot that claims one field on the version of another's provisional claim, and stays away until that claim and a later one of the same depot on that key have lost, been discarded, and passed an epoch. Sixteen discards on that key must have followed the first.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

The claim that relied on the loser stood, and nothing was listed.

## The cause

A snapshot kept only a document's last sixteen discards, and each writer's last. It then could not tell the earlier claim from one that stood and was written over.

## The fix

In format 11 a snapshot remembers every discarded claim for as long as its document lasts. Each writer's last discard names the earlier ones (`folder.gatherDiscards`).
A depot that is away may have seen any of a writer's claims, and any of them may have lost, so nothing that is bounded can be exact.

## What failed

- To keep the last sixteen only moved the bound.
- To fell a late claim whenever the claim that it relied on no longer holds its field needs no memory. But claims on different fields are no rivals, and that would fell one whose base stood and was written over. It was weighed, and not built.

## What it cost

A document grows by 2 to 6 bytes for each lost claim on it that is discarded, until it is deleted or expires: under 800 bytes after 200. Reads and plain writes do not decode the list, and the replay does so when it reads the key's snapshot.
With 600 writers it has at most 600 such entries, which it had before. The sixteen whole entries have gone.

## The test

`TestAClaimFallsWithAClaimThatWasDiscardedLongAgo` in `internal/crdt` fails without the fix. `TestADiscardedClaimLeavesAFewBytesUntilItsDocumentGoes` counts the bytes.
