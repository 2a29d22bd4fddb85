# Retries in opposite orders empty a field, if an epoch has dropped a third depot's copy before they meet

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes three depots that are out of touch and retry entries for one field, two of them in opposite orders, and an epoch that holds some of those retries.

## How it showed

One depot retried `{"x":3}` and then `{"x":4}`, and another 4, 5 and 3. A third retried the 3 alone, and an epoch held all but the second depot's last retry. When that arrived, the document was `{}`, with nothing listed.

## The cause

The epoch dropped the third depot's copy, since its twin had been replaced. A note without its copy reads as replaced. No retry had written over that copy, so it is in no [ring](retries-in-opposite-orders-lose-both-values.md), and it takes the late twin.

## The fix

A fold keeps a copy that only its twin's replacement hides. So a note without its copy means that some writer replaced that very copy, whatever epochs there were.
And a ring is now a matter of originals, not of single copies: a replaced copy takes its twins only if its successors lead out, to a plain value, a removal or a copy that stays (`crdt/retry_rings.go`).

Two more things could pass for a replacement, or stop being one. A withdrawn copy read as removed, so copies are no longer withdrawn. And a kept twin came back when the document of the replaced copy expired, which 9 of 2,000 tales showed, so that fold now marks the note.

Three earlier trials failed. Each guessed why a copy was gone: one let a delete miss a twin, one made the result depend on what a replica still stored, and one brought a removed value back.

The model now refuses a ring of any length as a reason for every value to be gone.

## What it cost

A snapshot keeps a hidden twin's value until the field is next written, removed or deleted in sight of it. A retried value that loses to a concurrent one stays a conflict on every node until then, and is not moved to its depot's list. A note is a byte longer.

## The test

`TestRetriesInOppositeOrdersLoseNoValue` ("an epoch holds a third depot's copy", "a beaten copy is not withdrawn"), `TestAReplacedCopyTakesItsTwinThoughItsDocumentExpires` and `TestNoOrderOfRetriesLosesAValue`, which plays random stories, in `internal/crdt`.
