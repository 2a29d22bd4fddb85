# A deleted document came back, by a retry of the claim that had made it

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a claim on a key whose verdict changed three times. It lost and was retried, then stood and was deleted with no condition, and then lost for good.

**Found by:** the simulator, in history 5000891 at `6b3581bf`.

## How it showed

A depot retried a lost claim, read the document, and deleted it. After the next epoch the document was there again, and final.

## The cause

While the claim stood its retry had fallen, so the delete ended only the claim's creation. When the claim lost again the retry stood, with a creation that nothing had ended.
A delete does end the plain creations that have lost and may yet stand, but it left them if a claim had made the document, since they cannot merge with that.

## The fix

It now also ends one that a retry of that very claim made (`State.standsInForTheDocument`).

## What it cost

If the retry stands again, its values are listed as `deleted`, though the delete had seen their originals. That is [an open bug](delete-of-a-claim-lists-its-retry-with-values-that-it-saw.md).

## The test

`TestADeleteOfAClaimEndsItsFallenRetry` in `internal/crdt`.
