# A running sink corrupts a SQLite file that is moved into the place of its own

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes moving a copy over the file while the sink runs, and leaving its `-wal` and `-shm`. No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

A sound backup then failed its integrity check.

## The cause

Since e5d2aa81 the sink opens a replaced file. SQLite applied the old file's write-ahead log to it.

## The fix

The sink first removes those two files, if they are still the ones that it had open. Another program that opens the copy before it does would still meet that log.

## The test

`lab/bugs/testdata/sink-corrupts-a-sqlite-file-that-is-moved-into-place` stages it on real nodes.
