# A value that was retried twice shows again, if the document in which a client removed it loses

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a retry that seems to have lost and is made again, and an epoch that then lets the first stand. The put that removed the value is listed as `lost-claim`, so nothing is lost.

**Found by:** history 8067.

## How it showed

A retried an entry, into a document that lost to B's claim. It retried it again, into B's document, where a put at B removed the value. An epoch that lacked B's claim then made A's document stand and B's lose. The value showed, although [two retries of one entry are the same write](../../docs/promises.md#rarer-limits).

## The cause

The second retry had taken the first one's copy over, so the put had no cause to name that. It left a farewell to the original, but that spares the copies of a lost claim, which may be listed and retried again afterwards.
When the second retry fell with B's claim, the first one's copy was free again.

## The fix

The model was right: a removal is listed nowhere, so it must hold. [The same rule](removed-value-comes-back-with-its-retry.md) mends this too. The put names the copies that it holds, so a retry that is made later still shows.

## The test

`TestTalesThatOnceFailed` in `lab/sim`, with the tale `first-retry-outlives-a-put-over-the-second`.
