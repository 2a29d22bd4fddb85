# Writes that the disk could not read for over fifteen seconds were given up, and did not come back when it could

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a read error at the same writes in both files of the log, when a node starts, that lasts over fifteen seconds and then passes, while no other depot has those writes and all are in touch. An alarm counts them.

## How it showed
A page in the middle of each file could not be read for a minute. The writes in it were declared lost, and stayed so. This is what is left of [a read error that passed](passing-read-error-destroys-sound-writes.md).

## The cause
The sound writes that follow a hole cannot be applied until it is closed, so the node fills it with an empty span. The lost writes' numbers are then spent. It cannot tell an error that will pass from a dead sector.

## The fix
The node keeps such a file, and goes on trying it. Once it reads, the writes that were given up are listed in the quarantine as `recovered`, like [those that a backup brings back](restoring-a-lost-write-splits-the-replicas.md).
The epoch's marks say which they are, so that works after the alarm has been cleared too. Only the copies in `ledger/` are dropped, unread, when an operator clears the loss.

Leaving the hole open until an operator speaks was weighed, and not done. After a real bad sector all of the depot's later writes would then wait, on a dying disk.

## What it cost
An operator must retry those writes.

## The test
`TestWritesThatTheDiskReadsAfterTheyWereGivenUpAreListed`, in `internal/replica`, and `TestWritesThatAreReadOnlyAfterTheyWereGivenUpAreListed`, in `internal/storage/store`.
The reproduction is `lab/bugs/testdata/long-read-error-loses-sound-writes/run` (at `ad775b05`).
