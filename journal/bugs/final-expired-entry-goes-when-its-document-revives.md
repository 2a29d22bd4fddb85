# An `expired` entry is called final, and then goes when a late write revives its document

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a deadline that a depot set before its clock had been checked, a write that raced it, and a third depot that had created the same key while cut off and then gave it longer to live. Nothing is lost: the entry's values show in the document instead.

## How it showed

The scenario `partials` broke P48 and P53 with the seed 3080209, at b0d07492. An increment was listed as `expired` with `"final": true` at three nodes. Once a fourth had returned, it counted, and the entry had gone.
It needs no leaf. Whether 450e2491 does the same has not been tried.

## The cause

This is by reading. A fold leaves a document alone while its deadline is unsure, so a later deadline from a merged creation can still revive it. But the entry is called final as soon as an epoch holds its write.
With a deadline that was sure, a history like it kept the entry. The entry should probably not be final until a fold has ended its document.

## The test

`lab/bugs/testdata/final-expired-entry-goes-when-its-document-revives` has five simulated depots, and is expected to fail.
