# A depot that hears of its claim's discard before it hears of the rival shows the document that both had replaced

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a lost claim that an operator discards at once, at another depot. By the story, the old document shows only while the rival's write has not arrived.

**Found by:** history 8852 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

1. Depot d deletes a document, and claims its key afresh.
2. Depot b, which has heard of neither, replaces the document with a conditional put.
3. Depot c has all three, and discards b's lost claim.
4. Depot b hears of the discard alone. It shows the document as it was before its own put, and lists nothing.

## The cause

The error was the model's. A discard keeps a lost claim down as soon as it arrives, by design, and b showed just what the writes that it held and that stood had made.
The model allowed that where the claim had been listed as `lost-claim`. This one had lost to a delete, and was listed as `deleted`, so the model did not know that its discarder had seen it lose.

## The fix

The model takes a discard as a cause for such a claim to fall, whatever its reason. It also has a rule that it lacked: a discarded claim must not show where its discard has arrived (`key.checkStaysDiscarded`). The nodes have not changed.

To make the discard wait for the rival would bring a discarded claim back in more histories, as [an epoch still can](epoch-overrules-the-discard-of-a-lost-claim.md).

## The test

The tale `a-discard-arrives-before-the-delete-that-its-claim-lost-to` in `lab/sim`, which the old model refuses.
