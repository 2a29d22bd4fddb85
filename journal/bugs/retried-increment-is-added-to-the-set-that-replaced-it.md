# An increment that was retried, and then replaced by a set, is added to that set when the delete which it had raced loses

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which a batch with a delete loses, and a retry before that is known.

**Found by:** a model testing the fixes for lost deletes on real nodes. The kind and rank are model-labelled.

## How it showed

A +4 that had raced a batch's delete was retried into the next tally, which was then put as 500. The batch lost, and the tally read 504.

## The cause

The put took for good only what the delete had taken. The retry fell with the delete, and the original counted again.

## The fix

An edit that replaces the field also takes for good what retries have taken from it (`State.takesForNow`). Its Taken has one more reading for each retried total.

## The test

`TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt` in `internal/crdt` plays its kind at random. `lab/bugs/testdata/retried-increment-is-added-to-the-set-that-replaced-it` stages it on real nodes.
