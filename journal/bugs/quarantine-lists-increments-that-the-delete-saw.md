# A deleted counter's quarantine entry had increments that the delete had seen

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen if a set or removal of a counter raced a delete of its document, and an epoch summed the increments before the delete arrived.

## How it showed

A depot added 7 and later deleted the document. The quarantine listed the 7, and a retry brought it back.

## The cause

A set, delete, retry or discard records the increments that it saw, as a *sighting*. Once their totals had joined the sum, a sighting was only an amount. Two amounts cannot be united, so the larger was taken and the other forgotten.

## The fix

The sum now names each writer's last increment in it, as its causal context. A sighting is the whole of one epoch's sum, with that context, and its readings of the totals outside it. A fold no longer turns those readings into an amount.
To unite two sightings, take the later sum, and add each reading that its context does not cover. That is exact however many epochs lie between them.

Keeping each writer's closed total until every member has been heard from was considered. The fold does not know what the members have heard, and one depot that is away would keep a total for every writer and epoch. One dot for each writer is enough, and needs no such knowledge.
The model no longer lets an entry list an increment that a delete saw.

A review found that the test still passed if a reading was added though the sum covered it, and added a story that shows that.

## What it cost

Space. A counter's sum has a dot, of about 10 bytes before compression, for each writer that has ever added to it, and a restart makes a new writer. So a counter that all 600 depots use has 6 kB, and more with each restart. Each set or delete of the counter repeats that list, and a difference between epochs sends it whenever the sum has changed. These sizes are counted from the format, and not measured. The format of a sighting changed.

## The test

`TestSightingsOfDifferentEpochsAreUnitedExactly` in `internal/crdt`, and `TestTales` in `lab/sim`.
