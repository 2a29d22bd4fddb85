# A depot that knows that its log has gone, and cannot make another, goes on acknowledging writes

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. After its data folder is removed under it, a depot raises alarms that its log is gone and that it cannot make another, yet goes on answering 200; cut off and cleanly restarted, it loses all of those writes with no alarm.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: D1, "A write is acknowledged only once it is durable on that node's disk", and stopping a node loses nothing (docs/promises.md; docs/cli.md); D13, a failing disk refuses writes.
A clean-up removes the data folder of a running depot. Within 20 s the depot raises damage_found for its log, and cannot_store as it cannot create a new one. Later its link fails, and clients write.
Expected: the writes are refused with 503, or are kept.
Got: each gets 200, and goes to two files that have no name. After a clean restart all are gone, and no node has an alarm. With only log and ledger removed they are lost too, with writes_lost.

## The cause

internal/storage/store/checkpoint.go, freeze: if no new segment can be made, the store fails only once its memory is full, even if the segment in use is known to have lost both of its files.
Shown in 4 of 4 runs. With --control only the files are removed, and not their folders, and the depot mends itself.

## The fix

As soon as a check or a failed checkpoint finds both files of the log gone, the store refuses writes, until a checkpoint has saved what is in memory and started another. Writes pay nothing, so those between the removal and that check are still acknowledged.

## The test

`TestNoWriteIsAcknowledgedIntoALogThatIsKnownToHaveGone` in `internal/storage/store` fails without the fix.
`lab/bugs/testdata/depot-acknowledges-writes-after-its-folder-has-gone` stages it on real nodes.
