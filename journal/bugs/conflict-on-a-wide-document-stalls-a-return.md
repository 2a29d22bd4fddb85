# One conflict on a document with many fields stopped a returning depot's writes for a minute

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes two depots that both save one document with tens of thousands of fields.

## How it showed

With 100,000 fields, a small write at the returning depot waited 42 s or more, and its backlog stayed at home for minutes.

## The cause

Withdrawing looked through all listed values for each value, under the lock that writers need. Sifting looked through all withdrawn entries for each entry.

## The fix

The first uses a set, and the second a binary search. To find any others, `lab/steps` counts how often each statement runs at two sizes. It found none in editing, merging, quarantining or folding a wide document.

## What it cost

Nothing.

## The test

`TestAConflictOnAWideDocumentCostsNoMoreThanItsFields` in `internal/storage/store`.

## The review

The reproduction holds, and the test fails if the sift's linear search is put back.
