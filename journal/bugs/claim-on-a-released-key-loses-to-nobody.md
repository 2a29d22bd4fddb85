# A cut-off depot's claim on a key that it had itself just freed is quarantined as `lost-claim`, with no rival

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A key's only writer, cut off, deletes its own ttl document with If-Match and claims the free key; an epoch past the old deadline quarantines that booking as lost-claim with no rival.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: C4 (docs/applications.md#claims): only rivals beat a claim. D5 (docs/promises.md#concurrent-writes): "A write
that raced nothing takes effect however old it is". Q2: a write is quarantined only for its stated cause.

What a user does: one depot is the only one that ever writes a key. It puts a note there with a ttl and no condition.
Its link fails. Before the deadline it deletes the note with If-Match, and books the key for good with If-None-Match: *.
The others make an epoch after the note's deadline, and the link returns.

Expected: the booking stands.
Got: the key is absent on every node, and the booking is quarantined as `lost-claim`. The delete is not listed.

This is not late-write-is-listed-once-its-epitaph-has-gone: one document expires, nothing else is listed, and the same
history passes if an earlier epoch had held the note, if a claim had made or edited it, or if the delete is plain.

## The cause

by reading, and not proved. One depot's conditional edits in a row join into one claim (internal/crdt/write_change.go),
so the new booking extends the claim that deleted the note. That part no longer keeps to the note's deadline
(editor.noteDeadline in deadline_epitaph.go), so part.cameInTime is false, and baseline.allows (replay_baseline.go)
fells it, because the incarnation that it began on has gone with the epoch.

It showed in 7 runs of 8, so one pass proves no fix. With --control the epoch comes before the note's deadline, and the booking stands.

## The fix

From format 10 on, a claim on an absent key, or on a field that has no value or has `null`, starts a transaction of its own (`draft.startsAfresh`). So it has its own time and its own conditions. A release that writes a value, such as `"free"`, cannot be told from a renewal, and still does not end the chain.

## What it cost

A depot that claims and releases one key sends a transaction for each turn, where it sent one in all. A bundle of 20,000 bookings went from 15,073 to 15,016 bytes for one depot.

## The test

`TestAClaimOnAKeyThatItsDepotFreedInTimeStands`, in `internal/crdt`. `lab/bugs/testdata/claim-on-a-released-key-loses-to-nobody` stages it on real nodes.
