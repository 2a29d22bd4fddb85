# The `ttl` of a claim that had lost erased a permanent document

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a claim with a `ttl` that loses and is discarded while its own depot is still away, and a later write there.

## How it showed

The claim reached the others through a neighbour, lost, and was discarded. Its depot saw the deadline pass, and a client patched the document. Its imported fields were then on no depot and in no list.

## The cause

The patch ended the document unless the claim was known to have fallen. An epoch forgets a claim once it is discarded, and that was taken to mean that it had stood.

## The fix

The patch leaves a clearing, which is judged by the deadline that the document has, and not by the fate of a claim: see [a renewed document](returning-depot-erases-a-renewed-document.md). With no deadline it is void, and the document stands. A claim falls if the epoch holds the write that set its deadline, and not the deadline. The model's excuse, `setNoDeadline`, is gone.

A review ran the reproduction again, and it holds. It tried no variants.

## What it cost

Nothing more.

## The test

`TestTheDeadlineOfAClaimThatLostErasesNothing` in `internal/crdt`.
