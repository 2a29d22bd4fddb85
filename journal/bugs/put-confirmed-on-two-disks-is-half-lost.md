# A put that was confirmed on two disks lost fields with the first disk, and `Tideline-After` showed it in part

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** A client that put a document which its depot had also edited before a restart, while the backlog was still being sent.

## How it showed

A put of `{"state": "held", "by": "ada"}` with `?copies=2` answered 200. The other depots showed `{"by": "ada", "state": "free"}`, and after the loss of one disk that was all that the swarm had.

## The cause

A put writes only the fields that it changes. `state` lay in a change of the depot's earlier writer, which travels apart from the new one's. Both waits looked only at the put's own change.

## The fix

`State.RestsOn` finds the changes of other writers, beyond the epoch, that an edit's outcome rests on: the values and removals that it left alone, the document's creation and deadline, and earlier deletes.
The receipt's `change` names them after the write's own, with commas between. `?copies=` counts a depot only when it has them all, and `Tideline-After` waits for each.
If one of them is this disk's own, from an earlier start, `?copies=` waits for all of this disk's writes, since that one may rest on more.
They are stored with the idempotency key, so a repeat gets the same answer after a restart or an epoch.

Having a put write such fields again was ruled out, since it would then beat concurrent edits of fields that its client never touched.

## What it cost

`change` grows by about 22 bytes for each other writer that the write rests on, and so is no longer always equal to the `change` of the write's quarantine entry: its first name is.
Such a write is confirmed only when those changes have spread too. Receipts have format 4, and a question about copies carries a list of changes.

## The test

`TestAPutRestsOnWhatItsDepotWroteBeforeARestart` and `TestAReceiptNamesAllThatItsOutcomeRestsOn` in `internal/storage/store`, and `TestADepotCountsOnlyWithAllThatAWriteRestsOn` in `internal/protocol/copies`.

A review added conditions, deadlines, batches and wrong clocks to the random stories. It found that [a depot counted while the write waited there](copy-is-counted-while-the-write-waits-there.md), which is fixed too.
