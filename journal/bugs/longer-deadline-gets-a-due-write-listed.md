# A write that was due is listed as expired if its depot writes again in sight of a longer deadline

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a deadline that is put off and then shortened, or put off by a claim that loses, and a depot that writes both before and after it hears of the longer one. The `expired` entry then has the earlier values or increments too, even those of a batch whose other edits stand, so look at it before you retry it. Nothing is lost.

**Found by:** a tester of the fixes for expiry, on real nodes.

## How it showed

A document had 30 s to live. B wrote a field, heard of a renewal for an hour, and wrote another. A, which had seen neither, set 34 s. Both fields were listed, though B had written the first knowing that the document would be gone by then. So were both increments of a counter.

The scenario `deadlines` meets it in another way, as a breach of P50. A conditional put takes a deadline away, a depot writes again, and the put loses. That depot's earlier batch is then listed as `expired`, though it stood, and its other keys show it.

## The cause

A writer has one Touch in a document, which says what deadline it knew, and speaks for its earlier writes too. The second took the place of the first, and so the first write seemed to have trusted the hour.
It is the mirror of [a bug that is fixed](second-write-gets-a-due-write-listed.md), and is older than that fix.

## The fix

There is none yet. The same fix was tried: a Touch kept, for each earlier change that is still live, the first deadline that its writer had accepted for it. That mended the fields, and was left out for two reasons.

- It did not mend the counter. Increments lie in one running total, which would need an amount for each deadline that its writer has known.
- A deadline is seldom shortened, but often renewed. After 200 renewals, with a new field between each two, the Touch had 2,881 bytes, which every write sent again.

A second attempt added a Due for the writer's own total, with the deadline that it had accepted before. That mended the counter too, and so the whole reproduction, but only for one renewal.
A writer has one Due in a field, so after a second renewal the first increment was listed again: 42, and not 41. The Touch was as large as before. It was left out, since every document that is renewed would pay for part of a cure.

An exact fix needs an amount for each deadline that the writer has accepted and that has yet to pass. To drop those that have passed would bound the list by the renewals within one `ttl`. That has not been built. It changes what a fold makes of a Touch: [journal 610](../610-why-deadlines-kept-failing.md) has a design.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/longer-deadline-gets-a-due-write-listed`, which is expected to fail. Its script `on-real-nodes` shows the same there.
`lab/promises/known.go` tells it from other breaches of P50.
