# A batch, and a creation that loses

**Status:** in use since 2027-01-05. It reverses a retreat in [entry 67](67-a-long-tail-of-wrong-answers.md#what-we-built-and-took-out). What it says of deletes has been [replaced](bugs/conditional-batch-stands-in-part.md).

**Summary:** a batch with a condition must stand or fall whole. It could stand in part, if it also edited a document without a condition and that document's creation then lost to a claim.
Now such a batch competes with that claim, and one of the two falls whole. A race with a *delete* is still settled document by document, because no other outcome is possible once the batch is final.

## The problem

Depot A creates `booking/1` with no condition. It then sends a batch that patches the booking and claims `crane/7`. Depot B, out of touch, claims the key `booking/1`.
A claim beats a plain creation, so A's booking was quarantined as `lost-claim`, with the batch's patch in it. But the batch's one condition held, so A kept the crane, for a booking that it no longer had.

The [independent check](93-the-second-check.md) met this in ten runs of eleven. Our own model excused it, and we had argued that the rules allowed it. That was the wrong call: an application cannot tell this from a torn batch.

## The options

| Option | Outcome |
|---|---|
| Leave it, and tell users to put a condition on every edit | What we did first. With the model's excuse taken away, 30 random tales in 7,031 failed |
| The batch counts as having created the document | Built in entry 67, and never committed. The batch went on holding the key after the document had been deleted, so later claims fell with no rival: over twenty failures in a few thousand histories |
| The edit becomes a claim on a field that nobody else can name | Not built. It needs no new rule, but a conditional delete of the booking would then lose to an edit that had no condition, which the table of concurrent writes forbids |
| The batch falls whenever the creation loses, whichever came first | Not built. The rival may be a batch that wants the same crane. Each verdict would then depend on the other |
| **The batch defends the creation for as long as that could still lose** | Chosen |

## How it works

The batch's record names the creation that it edits. At its turn in [the replay](65-the-merge.md), the batch falls if that creation is known to have lost, or if a claim that its writer had not seen holds the key.
If it stands, then a later claim on the key falls unless it knew of the creation. The difference from the failed attempt is that the replay asks whether the creation has been deleted, or decided by an epoch, before it lets the batch block anything.
A batch that edits only documents which an epoch holds, as most do, records nothing more than before.

## What cannot be kept whole

Say the batch is final in epoch 8, and a delete of the booking that had not seen it arrives afterwards. The rules require the unseen patch to be quarantined as `deleted`, and they require the final claim on the crane to stay.
So a race with a delete, a conditional put or an expiry must be settled for that document alone. We settle it so before the batch is final too, since the outcome should not depend on when an epoch happens to be made.

There is one race of all three kinds. B sees A's creation lose, deletes its own document, and only then hears of the batch, which ousts B's claim. B's delete keeps the creation from coming back.
The patch is then listed as `deleted`, which is what did away with it.

So the rule is simple to check: **if any part of a conditional write is listed as `lost-claim`, no part of it shows.** The model now requires that with no exception.

## What went wrong on the way

Each of these was found by random tales within minutes, and the last three are kept in `lab/sim/testdata/tales`.

- The batch fell to any release that it had not seen, even one of an unrelated document. A release now says which creations it saw lose, and only those count.
- A batch whose edit wrote nothing did not wait for the creation. It then blocked a claim at a depot that had never heard of that creation.
- A batch from a slow clock took its turn early, and ousted a claim that its own depot had seen deleted.
- The stricter model also found an older fault. A batch stood although it edited the document of a claim that had lost, once an operator had discarded that claim's entry and an epoch had passed.
