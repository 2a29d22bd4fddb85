# Claims on a version get ever slower, if they alternate with conditional removals that name none

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took plain use at one depot. No release has it.

**Found by:** a model testing the fixes to claims on real nodes. The kind and rank are model-labelled.

## How it showed

On a document of two fields, a round took 6 ms at first and 45 ms after 6,000, with 279 MiB on disk and 815 MiB of memory.

## The cause

5f41a4a8, a regression. Each claim named every such removal since the epoch, and read its document unabridged to find them.

## The fix

That commit is undone, so [the bug that it mended](claim-outlasts-the-first-of-two-provisional-removals.md) is open again. That one takes a lost claim and three writes in a rare order, and this took no fault.

## The test

`lab/bugs/testdata/claims-get-ever-slower-beside-removals-that-name-no-version` plays it on a real node, and bounds the folder at 10 MiB. With that commit it had 18.
