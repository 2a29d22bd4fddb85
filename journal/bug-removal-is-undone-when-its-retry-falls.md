# A retried value that a client has removed comes back if the retry falls

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a retry of an entry that is not final, a removal of the retried value, and the entry's own write then landing after all; retry only entries that are final.

## How it showed

An operator retried an edit that a conditional delete had quarantined, and a client removed the field. The delete lost, so the edit landed and the field showed again. The same happens to a retried orphan if an epoch holds what it waited for before it holds the retry.

## The cause

The removal names only the copy. Twins stand for each other, but a copy does not stand for its original. This was so before twins too.

## The fix

None yet. A snapshot already keeps a fallen retry while its originals show. A write that names a fallen copy could be read as naming the original, and the fold would have to keep that name for an original that is still to come.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/removal-is-undone-when-its-retry-falls`.
