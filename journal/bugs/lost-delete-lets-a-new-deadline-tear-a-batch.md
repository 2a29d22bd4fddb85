# A batch stands in part, if another depot deletes its document in a batch that loses, and creates it again with a shorter `ttl`

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a provisional batch that creates a document, and a depot that deletes that in a conditional write which loses, and then puts it anew with a shorter `ttl`. At that deadline the batch's document is listed as `expired`, while its claim stands. Nothing is lost.

**Found by:** a tester of the merge, in a tale and then on real nodes.

## How it showed

A batch claimed a crane and created a slot. Once the other depot's delete had lost, the two creations of the slot merged, and the later deadline to be set was the shorter. The slot went into quarantine and the crane stayed held, which breaks P50. The model refuses it too.

## The cause

This is from reading the code. The new Expiry says that its writer saw the batch standing, so it does not fell it (`editor.witnessOfDeadline`). But it names only the new creation, so the batch's values count as having raced it.

## What had been thought before

No fix has been tried. To leave the batch out of that witness would fell it even when the delete stands. So the Expiry would have to say that it saw the batch only for as long as the delete stands, which needs a new format.
Or it could make due what its writer had seen deleted. That would drop values whose delete has lost, where they are now listed.

## The fix

From format 10 on, a deadline also makes due what its writer saw in a document that a verdict may bring back (`lifetime.hidden`). It had seen the batch, so the batch stands, and its values lapse. See [journal 361](../361-what-may-come-back.md).

## What it cost

A few dots in such an Expiry.

## The test

Its tale is in `lab/sim/testdata/tales`. `lab/bugs/testdata/lost-delete-lets-a-new-deadline-tear-a-batch` stages it on real nodes.
