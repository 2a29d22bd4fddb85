# In two corners, a compaction changed what a document showed

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen if a string and an increment were written to one field in the same millisecond, or after two depots retried one entry.

## How it showed

A field showed 4, and the string after the next epoch. And a document that a repeated retry had created showed as `{}`, and was absent after the next epoch.

## The cause

A tie went by the change's name, and a sum has none. And such a document exists only if something was written to it, which pruning could hide.

## The fix

Increments lose every tie, before the fold as well as after. Any `Removal` in force counts as a write to such a document, so pruning makes no difference.

A review undid a part of the fix, and saw the test fail. It tried no variants.

## What it cost

The fold's result changes in these cases.

## The test

`TestACompactionChangesNoDocument` in `internal/crdt`.
