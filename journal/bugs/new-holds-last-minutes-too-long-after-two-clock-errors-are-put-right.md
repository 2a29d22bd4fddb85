# New holds last minutes too long at some depots, after most clocks were briefly fast and then briefly slow

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes two errors of most clocks, the second within a minute of the first. Depots then disagree on whether a new hold has expired. `f4a07a2b` does not have it.

**Found by:** a model recording clients on real nodes, with wrong clocks and damaged files. The kind and rank are model-labelled.

## How it showed

With every clock right again, holds of 8 s had an `expires` up to 19 minutes late at two of five depots, which refused claims on them. That breaks T1, T10 and E12.

## The cause

It is a regression, from the grace that follows a leap. By reading, the start of a leap back lies in the future once the clocks are right, so `Grace.End` takes a later hold for one that was set before it. It then applies some of the later leaps, and not others.

## What was tried

Nothing yet. The grace stays, since without it a leap gives live holds away, which is worse.

## The test

`lab/bugs/testdata/new-holds-last-minutes-too-long-after-two-clock-errors-are-put-right` stages it on real nodes, and is expected to fail.
