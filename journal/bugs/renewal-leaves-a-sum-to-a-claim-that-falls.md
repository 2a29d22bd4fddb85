# A counter is listed as expired though a plain renewal had seen it, if the claim before that renewal loses

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a conditional write with a `ttl` on a document with a counter, a plain renewal before the next epoch, and the first of those losing. Nothing was lost.

**Found by:** a developer, in one of 5,000 fresh tales with deadlines.

## How it showed

A batch gave a counter's document a deadline, and a plain write renewed it. The batch fell. When the document expired, the counter's sum was listed, though it had raced nothing.

## The cause

A renewal names the increments that it has seen only if they are not due already. These were, but only by the word of the batch, which fell with it.

## The fix

A plain write that sets a deadline names them again if they are due only by a claim that no epoch has decided.

## What it cost

One more entry for each counter, in the first plain renewal after such a claim.

## The test

`TestARenewalMakesDueWhatOnlyALoserHad` in `internal/crdt`, and the tale `renewal-leaves-a-sum-to-a-claim-that-falls` in `lab/sim`.
