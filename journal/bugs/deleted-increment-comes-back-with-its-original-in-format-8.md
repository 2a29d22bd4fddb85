# Until a swarm has left format 8, a deleted document can show again, with an increment that had been retried into it

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a swarm that is still in format 8, a retried increment whose original an epoch then lets stand, and a delete at a depot that has yet to hear of that epoch. Nothing is lost.

**Found by:** history 7300770, of [a fresh sample](../1090-the-last-redraw-and-a-fresh-sample.md). The tale fails at `507aa630` too. The kind and rank are model-labelled.

## How it showed

An increment that created a document lost to a claim, and was retried into the claim's document. A client deleted that. Meanwhile an epoch without the claim had let the increment stand, and its document outlived the delete.

## The cause

It is not traced. The same tale passes in format 11. By reading, in format 8 the delete takes only the copy, and [the 409 for such writes](removed-value-comes-back-in-format-8.md) does not apply, since the retry still stood where the delete was made.

## What is left to try

No fix has been tried. Format 8's rules are frozen, and finishing the upgrade ends it.

## The test

`lab/bugs/testdata/deleted-increment-comes-back-with-its-original-in-format-8` tells it as a tale, and is expected to fail.
