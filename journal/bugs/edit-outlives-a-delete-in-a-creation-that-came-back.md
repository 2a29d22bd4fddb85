# An edit shows in spite of a delete that it raced, if an epoch has brought back a creation that was quarantined when the delete was made

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Rare: a plain creation must lose to a provisional claim, the key be created again and deleted, and an epoch then overturn the claim. An edit that raced the delete stays in the restored document, and is not listed. Nothing is lost.

## How it showed

The check against the promises met it in `access`, seed 822574, on the key `mix/holds/29/`, as a breach of P39 and P27. There were three nodes, and no fault.

1. d0 created the key, and d2 claimed it. The claim stood, and d0's creation was listed as `lost-claim`.
2. d2 gave the key up, and created it again without a condition. d0 read that document, and deleted it.
3. An epoch held d0's creation and not the claim, which therefore lost. d1 lacked the delete, so it showed the two creations merged, and patched that document.
4. d0 then showed the patch, though it raced d0's delete of a document in which both had been shown the same value.

## The cause

An edit of a merged document is written to one of its creations. A delete ended only those that showed at its depot, and left one that had lost, though that was not final. When the loss was overturned, the creation came back with every edit that had gone into it.
The same could happen with no epoch, to a creation in a conditional batch that had fallen where the delete was made.

## The fix

A plain delete now ends every plain creation that its depot holds and that could yet merge with the document (`crdt/merge_creations.go`). That End takes no values, since its writer was not shown them. While the creation stays lost the End changes nothing, not even the entry's reason.
If the creation was part of a conditional batch, the batch can no longer stand again, unless an epoch has made it final (`crdt/txn_stake.go`). A delete with a condition needs none of this: it loses to such a creation.

Two other ways were weighed. The editor cannot choose a safe creation to write to, because it may not have heard which one lost. And to quarantine the edit alone would need an incarnation of its own for every merged document, which claims, deadlines and versions would all have to know of.

## What it cost

One End for each such creation, once, and a flag in its format. The creation's own values stay listed, as `deleted`, where they used to come back: so the document stays deleted. If a final batch had made it, that batch loses this part, as to any plain delete that comes late.
The replay now watches the keys that a conditional batch creates without a condition.

## The test

`TestAnEditThatRacedADeleteDoesNotShowInACreationThatComesBack` and `TestADeleteEndsTheCreationOfABatchThatMayYetStand` in `internal/crdt`, and the model's rule `foundNothingNewTo`.
The reproduction is `lab/bugs/testdata/edit-outlives-a-delete-in-a-creation-that-came-back` (at `ad775b05`). It had expected the older creation to come back without the edit, and now expects both to be listed.
