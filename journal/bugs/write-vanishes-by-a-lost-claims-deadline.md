# A write that raced a deadline vanished by the deadline of a claim that lost

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a conditional write with a `ttl` that loses, and another depot's deadline on the same document.

## How it showed

An increment of 16, which the deadline that stood had not seen, was neither in the document nor in the quarantine.

## The cause

The write that cleared the document away took for good all that was due at that moment, even by a claim that could still fall. And a depot that added to its running total under such a claim's deadline made the whole total due.

## The fix

A clearing takes nothing ([a renewed document](returning-depot-erases-a-renewed-document.md)), so what is due is worked out afresh until a fold has decided the claims.
A write to a total notes how many increments it had before its writer knew of a deadline. The total is due only if something that stands makes those due. Sparing the total outright was simpler, but would have listed it when the claim stood too.

A review ran the reproduction again, and it holds. It tried no variants.

## What it cost

Such a write carries the field's path and two numbers, until an epoch has decided the claim.

## The test

`TestAWriteThatRacedADeadlineIsListedThoughALoserHadSeenIt` and `TestAnIncrementIsListedIfOnlyALoserHadSeenIt` in `internal/crdt`.
