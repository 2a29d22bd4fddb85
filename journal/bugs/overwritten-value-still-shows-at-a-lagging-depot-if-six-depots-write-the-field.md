# An overwritten value still shows again for a while at a depot that lags behind its writer, if six depots write that field between two epochs

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes only plain writes: six depots that set or remove one field between two epochs, and another that hears from one of them long before the rest. It ends when their changes arrive, and nothing is lost.

**Found by:** a model that was fixing [the case of fewer depots](overwritten-value-shows-again-at-a-depot-that-lags-behind-its-writer.md), by reading. The kind and rank are model-labelled.

## How it showed

1. Four depots set a field in turn, and a overwrites each. Depot b has all of that.
2. The four set the field again and remove it, and a fifth sets it. Depot a sees that, sets the field and removes it.
3. Depot b gets only a's changes. It shows a value that a had overwritten in step 1.

## The cause

A value takes the slot of its writer's last, and names at most four others (`maxRivalsNamed`). To name the fifth it drops a name that only a lagging depot still needs.

## What failed

We let a value keep every name that its writer's last one had. That passes the reproduction, but a write then names every depot that its writer has overwritten there, which tends to all of them.
Ten writers came to 8.3 names a patch. With 600, after only ten patches each, the document held 6,011 names against 2,456, and gained one with each patch. That would end near 360,000, all of which each read goes through. So it was left out.

## What is left to try

A removal by a writer whose value has no room left could name every depot that has written the field since the epoch. The value would then be at worst a conflict, and only such removals would grow.

## The test

`lab/bugs/testdata/overwritten-value-still-shows-at-a-lagging-depot-if-six-depots-write-the-field` is expected to fail.
