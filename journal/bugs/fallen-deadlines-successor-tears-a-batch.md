# A batch stands in part, if its document is written again after a deadline that then falls

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a provisional batch that writes a document, a second one that gives it a `ttl` and later loses, and a plain write with a `ttl` made after that deadline. The first batch's part of that document is then quarantined, while its claim stands. Nothing is lost.

## How it showed

In a tale, one batch claimed a key and added to a counter. The second gave the counter a second to live, and lost its own claim to another depot. By then its depot had found the counter expired, and had written it again with a deadline.
Once the depots had met, the first increment was listed and the claim showed, which breaks P50.

## The cause

The new Expiry said that it had seen the batch, so it did not fell it. But it made nothing due in the incarnation that came back.

## The fix

From format 10 on, a deadline also makes due what its writer saw in a document that a verdict may bring back (`lifetime.hidden`). It had seen the batch, so the batch stands, and its values lapse. See [journal 361](../361-what-may-come-back.md).

## What it cost

A few dots in such an Expiry.

## The test

Its tale is in `lab/sim/testdata/tales`.
