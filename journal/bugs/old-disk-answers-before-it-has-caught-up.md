# A depot on an old disk answered at once, and denied its own final writes

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** It happened after any restore, from a backup or from a copy of the folder.

## How it showed
A restored depot answered 404 for a claim that it had acknowledged and that an epoch held, and then granted the same claim again.

## The cause
Only a disk with no superblock counted as joining, and nothing later looked for signs of an old one.

## The fix
`tideline restore` marks the disk as joining. For a plain copy, each node tells a new neighbour what it knows of that neighbour's own depot's changes. A node that lacks any of them turns clients away at once, records that, and joins as an empty disk does.
If it had already proved that it was caught up, it needs only those changes, and no majority. Changes that damage has taken are left to the repair.

A restored depot that is alone in its swarm serves at once. Any other does so only with `--join-without-majority`, which is also how to open a backup by itself.

## What it cost
A restored depot answers 503 `joining` until it has caught up, and for as long as it can reach neither a majority nor every voter. Two machines that run under one name by mistake may each turn clients away for a moment. There is one more small frame for each new link.

## The test
`TestAnOldDiskAnswersNothingOnceItCanKnow` and `TestADiskThatHasProvedOldStaysShutThroughARestart` in `internal/replica`.

A review looked for a way to send a node on its own, sound disk back to `joining`, and found none but a twin or a neighbour that lies. It found that [a hub on a first-day copy](hub-on-a-first-day-copy-denies-its-own-writes.md) did not stay shut, and fixed that.
