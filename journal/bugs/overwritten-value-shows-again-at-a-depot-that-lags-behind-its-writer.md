# An overwritten value shows again for a while, at a depot that has its overwriter's later changes and lacks its own writer's

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes only plain writes: two depots that each set a field and then remove it, and a third that hears from one of them long before the other. It ends when the other's changes arrive, and nothing is lost.

**Found by:** history 7461 at `a3ebea9b`. Its tale fails at `a1062a8c` too. The kind and rank are model-labelled.

## How it showed

1. Depot c sets a field, and a overwrites that. Depot b has both.
2. Depot c sets the field again, and removes it. Depot a sees that, and does the same.
3. Depot b gets a's changes, and not yet c's. It shows c's first value.

## The cause

Depot a's second value takes the slot of its first, and so must name all that this had named. `editor.nameRivals` kept a name only while it found an entry that the name covers. Here c's own later writes had taken that entry's place.
If c had only set the field again, its first value came back at b as a conflict.

## The fix

A plain value keeps such a name, while it has room, until an epoch holds its writer's later changes to the field (`editor.keepOutdatedNames`). That changes only what a write records, so it holds in every format.
There is room for four names, so [a field that six depots write](overwritten-value-still-shows-at-a-lagging-depot-if-six-depots-write-the-field.md) still has the bug.

## What it cost

Depots patch one field in random order, with no epoch:

| Writers | Patches | Names in a patch, before | After | Names in the document, before | After |
|---|---|---|---|---|---|
| 2 | 600 | 1.0 | 1.0 | 2 | 2 |
| 10 | 1,000 | 1.8 | 3.9 | 19 | 43 |
| 600 | 6,000 | 1.9 | 3.4 | 1,246 | 2,456 |

The bytes on a link were not measured.

## The test

`TestAnOverwrittenValueStaysAwayWhereItsWriterLags` in `internal/crdt`, and the tale `an-overwritten-value-stays-away-where-its-writer-lags` in `lab/sim`. Neither has a seed.
