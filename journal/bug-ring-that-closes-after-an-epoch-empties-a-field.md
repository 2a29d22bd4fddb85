# Retries in opposite orders empty a field, if an epoch has dropped a third depot's copy before they meet

**Status:** open

**Rank:** 1, lost data

**Exposed:** It takes three depots that are out of touch and retry entries for one field, two of them in opposite orders, and an epoch that holds some of those retries.

## How it showed

One depot retried `{"x":3}` and then `{"x":4}`, and another 4, 5 and 3. A third retried the 3 alone, and an epoch held all but the second depot's last retry. When that arrived, the document was `{}`, with nothing listed.

## The cause

The epoch dropped the third depot's copy, since its twin had been replaced. A note without its copy reads as replaced. No retry had written over that copy, so it is in no [ring](bug-retries-in-opposite-orders-lose-both-values.md), and it takes the late twin.

## The fix

None has landed. A fold could mark the note of a copy that went only with its twin, so that it does not read as replaced itself.
Or no copy of an original that is in a ring could take a twin. A trial of that kept the value, but a delete no longer held for both retries.

Two more trials kept the value. In the first, only a copy that a fold had dropped took no twin; but that depends on what a replica still stores, and in 25 of 29,343 random stories a fold changed the document or replicas differed.
In the second, no copy of an original in a ring takes a twin unless its document was deleted. That passed 34,335 stories, but a tenth of them ended differently, and in the one that we read a removed value came back. It has not been reviewed, and has not landed.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/ring-that-closes-after-an-epoch-empties-a-field`.
