# In a zone, the retry of a late hold gives its deadline to the successor's lasting document, which then expires whole

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, a late grant and its retry.
Promise: Q9; docs/formats/rules-api.md#retrying-an-entry: a retry "never gives a deadline to a document that has none".

The old home grants a crane with ?ttl=10m. The successor grants it for good, with an invoice. The operator retries the late grant.
Expected: the entry's values are written, and the document has no deadline. Got: all of it, invoice too, expires in ten minutes.

With --control the late grant has no ttl.

## The cause

new with 9a97ed43, which gives such entries a ttl. lists.EditsToRetry (internal/daemon/lists/edits.go) sends it as the patch's ttl,
whatever the document has.

## The fix

The retry of an entry with a `ttl` first reads the document at the home. It keeps the `ttl` only if there is no document, or one with a nearer deadline, by the retrying node's clock. It writes on condition that the document is as it was read.

## What it cost

One more trip to the home, for such entries only. It was not timed. A second retry of one that is still listed now gets 409, and not the first one's receipt, since its edits differ. To discard the entry then was rejected: nothing shows that the first retry had all of its values.

## The test

`TestARetryInAZoneNeverBringsADeadlineNearer` in `internal/daemon/lists` fails without the fix.
`lab/bugs/testdata/retry-of-a-late-hold-makes-a-lasting-booking-expire` stages it on real nodes.
