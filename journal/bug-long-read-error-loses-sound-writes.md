# Writes that the disk cannot read for over fifteen seconds are given up, and do not come back when it can

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a read error at the same writes in both files of the log, when a node starts, that lasts over fifteen seconds and then passes, while no other depot has those writes and all are in touch. An alarm counts them.

## How it showed
A page in the middle of each file could not be read for a minute. The writes in it were declared lost, and stayed so. This is what is left of [a read error that passed](bug-passing-read-error-destroys-sound-writes.md).

## The cause
The sound writes that follow a hole cannot be applied until it is closed, so the node fills it with an empty span. The lost writes' numbers are then spent. It cannot tell an error that will pass from a dead sector.

## The fix
So far the bytes are kept. The node used to delete such a file as soon as it could read it, and one of the own-writes log at the next epoch. It now renames the file `.given-up`, and raises an alarm that names it. No command reads such a file yet.
That holds until an operator clears the loss, after which the node no longer knows which writes it gave up.

Leaving the hole open until an operator speaks was weighed, and not done. After a real bad sector all of the depot's later writes would then wait, on a dying disk, and the swarm would not converge by itself.
What is left to try is to list such writes in the quarantine under new numbers, which [a write that a backup brings back](bug-restoring-a-lost-write-splits-the-replicas.md) needs too. Values are easy. Deletes, removals and running totals have no such form yet.

## What it cost
A `.given-up` file stays until an operator deletes it.

## The test
The reproduction is `lab/bugs/testdata/long-read-error-loses-sound-writes/run`. `TestWritesThatAreReadOnlyAfterTheyWereGivenUpAreNotDeleted`, in `internal/storage/store`, shows that the bytes are kept.
