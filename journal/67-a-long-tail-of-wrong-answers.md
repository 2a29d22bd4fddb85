# A long tail of wrong answers in the new merge

**Status:** a record, of 2027-01-05. It corrects parts of [entry 65](65-the-merge.md). The [three seeds that still failed](#the-last-find-and-what-still-fails) are fixed in [entry 98](98-the-long-tail-again.md). Entries [97](97-a-batch-and-a-creation-that-loses.md) and [100](100-what-expiry-may-take.md) reverse parts of it.

**Summary:** the new merge passed every scripted test, yet about one simulated history in 440 failed, most of them on a rule of the merge. We played histories on 32 cores, shrank each failure to a few lines,
and fixed the cause, in rounds. That found more than twenty faults in the merge. Three of them lost acknowledged data. It also found that the model which judges the answers was too strict
in some places and too lenient in two. This entry lists both kinds, and three fixes that we built and then took out.

## How we knew

A *history* is one run of [the simulator](../docs/testing.md): a few depots, random writes, and random faults of disks and links. A *tale* is a much shorter run of the merge alone, with no disks or network,
so any step can be left out and a failing tale can be shrunk. Both are judged by `lab/model`, which was written from the documented rules and shares no code with the merge.

At commit `52d3de2`, 26 of 11,411 histories failed, and 21 of 77,869 tales. The few hundred that CI played had all passed. The [independent check](93-the-second-check.md) of real nodes found three more faults.

A shrunk tale reads like this one, in which `!` marks a condition:

    c: c0-1 increment contested/00 {}               c creates the document
    c: c0-2 delete! contested/00                    and deletes it, on condition that it is unchanged
    d: d0-1 put! contested/00 {"a":"v11"}           d, which has heard nothing, claims the empty key
    d: d0-2 delete contested/00                     and deletes what it made
    d takes c0-1 alone                              d now sees c's document, but not its delete
    d: d0-4 patch! contested/00 {"b":"v21"}         and claims it, in a batch

Both c's conditional delete and d's batch stood. Each such tale is now a file in `lab/sim/testdata/tales`, with a comment that says what went wrong.

## What was wrong in the merge

| Kind | Example | Cause |
|---|---|---|
| **Lost data** | A write made after a document's deadline, by a depot that had never heard of that deadline, vanished with the document | Expiry took every value. It now quarantines those that are later than the deadline |
| **Lost data** | An increment was not counted | A removal copied what an earlier removal had seen, even if that one was conditional and then fell |
| **Lost data** | A fold dropped a value from the quarantine | A delete lists the changes that it covers without having been shown them. One piece of code did not read that list |
| Two rivals stood | The tale above | A claim was checked only against the latest claim on its key. That one had found the key empty, and so had never been checked against the one before |
| A claim outlived its base | A claim stood on a batch that had lost, if an operator had discarded the batch's entry and an epoch had passed | The snapshot forgot that the batch fell. See below |
| A claim fell with no rival | An epoch held a delete but not the claim that the delete had seen | The document's absence was taken for a rival's work |
| A claim or retry fell on its own depot | Six different ways | The writer works out from one document what the replay will later ask of it, and the two disagreed |
| A retry or discard was undone | The entry had grown by the next epoch | Its first change number was the evidence that it was still the same entry, and that number moves |
| Nodes folded different bytes | One node raised an alarm, and fetched the epoch instead | Three parts of the fold looked at values that some nodes had pruned. The fold now prunes its input first |
| A replaced value came back | On a replica that lacked a third depot's removal | A depot's new value stopped naming what its old one had replaced |

Nearly all need three things at once: a claim that falls, a change that arrives without another that it had seen, and a fold between the two. That is why short runs missed them, and it is just what a storm of returning depots produces.

## Three decisions

**A put never writes a field that it leaves unchanged.** We had made an exception for a value that came from a provisional claim, so that the put's value would survive if the claim fell.
But every `If-Match` edit is such a claim for up to an hour. So saving a document could again undo another depot's edit, which is the fault that the rule exists to prevent.
We considered a copy that counts only if the claim falls. It would need a second transaction for each such put, and it would let a plain save re-assert a claim that had lost. We removed the exception, and the model's allowance for it.

**A claim on an expired key takes its turn before renewals that it had not seen.** Turns go by timestamp, and a renewal is made before the deadline, so the renewal always won. The documents say the opposite.
The takeover now takes the timestamp of the deadline that it saw. The cost is that renewals can no longer extend one transaction, because an extension cannot fall apart from its first half.
So a hold that is renewed every ten seconds adds 360 transactions an hour, until an epoch decides them.

**A snapshot shows that a discarded transaction fell, without remembering each one.** One marker for each would grow for ever on a document that depots compete for. But a snapshot already keeps the last claim on each field.
So a claim that follows another on the same field now requires to find it there. A marker is kept only for the edits without a condition in a conditional batch, and only as long as their document.

## What we built and took out

- **Making a batch fall when a document that it edits without a condition loses its creation to a claim.** The batch competed with that claim as if it had created the document. In the next few thousand histories and tales this caused
  over twenty failures, nearly all claims that fell with no rival: a later claimant could not name a competitor that had left no claim behind. We took it out, and for a time such an edit was quarantined with its document.
  It was never committed. [Entry 97](97-a-batch-and-a-creation-that-loses.md) has the fix that worked.
- **A marker made of an ordinary entry and a discard.** It depended on a value that some nodes had already pruned, so nodes folded different bytes. The simulator's check for that failed about one history in 300 within minutes.
- **A delete that named the earlier delete which it repeats.** A name covers all of that writer's earlier changes, so it also took values out of the quarantine. This one reached the main branch, at `cb2e66e`, for nine minutes.
  We had run only the saved tales before landing it, and random ones found it in the next round.

## What was wrong in the model

Each of these had made the model refuse an answer that the rules allow. Each allowance is worked out from the history, and has a comment where it stands.

| The model now allows that | Because |
|---|---|
| a retry is void if its depot held a rival retry that still waited, or if it built on a claim that lost | it cannot have been shown that rival, and its values stay listed |
| a claim falls if the expired document that it cleared away belonged to a claim that fell | it built on that claim |
| two claims on one field both count as standing, if a plain delete took one away | an unconditional delete may do that |
| a set takes away increments that it knew of only through earlier sets | it came after them |
| an epoch leaves a document unexpired while a write to it waits | that write may be a renewal |
| an honest write loses a race after an epoch whose agreed time was wrong | most clocks were wrong, and the value is listed |
| a document is not final after a depot has withdrawn a beaten value | a withdrawal is a change, though no client made it |
| a claim's value is gone once its own depot wrote over it and another write replaced that | it was written over by its own writer |
| a document that a repeated retry created comes back when a write to it arrives | that write raced nothing, and is like a concurrent creation |
| equal values of different writes are not confused, in three places | the model follows writes by their values |

One allowance was for a limit of the system, since removed: an epoch remembered only the latest put that wrote no value.
We had made a second, for a batch that was split when damage destroyed a delete that it built on. The same fault then overturned a final claim, so we fixed it and took the allowance away.

The model also became stricter. A put may not write an unchanged field, and a write made after a deadline must be listed. Tales now write through the same compacted cache as a real node, which found a fault at once.

## The last find, and what still fails

A run of 100,000 histories on `85db19d` was stopped at its first failure, seed 95329. An operator retried a quarantined value of a hold, and got a document that never expired.
A fold had kept only the document's latest deadline, and with the others went the time to live that each writer had asked for. We had seen the same fault in one tale, and had meant to leave it as too rare. That was the wrong call.
Since `ad63f0a` a fold also keeps the latest deadline of each writer that still has a value in the document. That costs at most one entry for each such writer, and only in documents that expire.

On `ad63f0a` we played the seeds from 1 to 100,000, on eight VMs of eight cores. **Three failed,** and were not fixed until [later](98-the-long-tail-again.md). All 24 planted bugs were caught on that code.

| Seed | What the simulator reports |
|---|---|
| 31330 | After damage to a disk, a depot miscounts the lost writes in its alarm. **Fixed:** see [entry 106](106-a-repeat-after-the-keys-are-lost.md#counting-the-last-writes). |
| 40659 | A depot acknowledges a conditional delete that falls at once, so it still shows the document. This is the class of fault that the next section describes. |
| 99845 | A wrong answer: a depot lists a document without some values that stand, and with one quarantine entry too many. We have not found out why. |

To replay one, run `go test ./lab/sim -run 'TestHistories$' -story -seed 40659`.

One tale is also known to fail, about one in 100,000 (seed 8033795). It has two increments that follow a retry, which repeats another depot's discard. The retry falls, and takes both increments into the quarantine.
Nothing is lost, but the model says that the second increment raced nothing. We believe that the model is wrong there. We have not changed it, and nobody else has checked that belief.

## What we would do differently

Six faults came from one choice: the writer predicts, from a document's entries, which claims the replay will want it to have followed. Asking the replay itself would remove the prediction.
We did not do that, because writes are staged in groups before the replay sees them. It is the first thing to try if this class of fault appears again.
