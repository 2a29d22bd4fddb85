# The retry of a lost claim that removed an absent field wipes the increments made to it since

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** A conditional patch must set to `null` a field that its depot does not have, and lose, while another depot increments that field. Read the document before you retry an entry with a `null`.

**Found by:** the developer of [the fix for other lost removals](retry-of-a-lost-removal-wipes-increments-that-it-never-saw.md), of which this is what is left. The kind and rank are model-labelled.

## How it showed

The 256 that another depot had added were gone after the retry, and in no list.

## The cause

A removal of nothing leaves only its Claim, so `State.placeOfRemoval` finds no incarnation, and the copy takes every increment that is there.

## The fix

The retry goes by the incarnation that the Claim names. That changes only what a retry records, from format 11, and costs it one look through the document's claims.

## The test

`TestTheRetryOfALostRemovalOfNothingKeepsIncrements` in `internal/crdt`. `keepsIncrement` in `lab/model` now requires it of every history.
