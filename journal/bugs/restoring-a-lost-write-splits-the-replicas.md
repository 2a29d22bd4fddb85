# Restoring a backup to recover a lost write left the replicas different, and the next epoch dropped the write again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** If damage has destroyed both copies of a write and its depot has been back in touch, do not restore a backup into the swarm to recover it: read it from the backup elsewhere, and enter it again.

## How it showed
Five minutes after the restore, all three depots were current with equal clocks, and one showed the write. The next epoch took it away and listed nothing.

## The cause
A hole is filled with an empty span under the lost changes' own numbers. Nothing marks those numbers as filled, so a node that has the real changes looks level with the rest.

## The fix
A write that was given up and turns up later now ends the same way everywhere, and is not lost.

1. The span that fills a hole has a *mark* for each change. Marks are folded like any document, so every later epoch says which changes it has given up.
2. A node that holds a mark beyond its cut asks for an epoch. Nodes may fold differently then, which raises no alarm, and all adopt the one that is agreed. It may have the real changes or the marks.
3. Before a node adopts an epoch, it saves to a file whatever its overlay has beneath that epoch's marks. It then lists the net effect on each key in the quarantine, as `recovered`.
   The entry is a transaction that always falls, so values, removals, increments and deletes are listed and retried as those of a lost claim are.

Taking the real changes out of the overlay at once was weighed. It would have needed every reader of the overlay to know of marks, and an epoch does the same.

## What it cost
One early epoch for each hole, even where compaction is on request only, and up to 1,024 small documents that stay for good. A node whose version lost tells its watchers to read afresh.
There is a new reason in the API. Replicas can still differ in those writes until that epoch, which [needs a quorum](given-up-write-splits-a-swarm-that-cannot-compact.md).
Nodes take turns at listing, and leave a note. Two that list before they hear of each other make two entries.

## The test
`TestALostWriteThatABackupBringsBackEndsAlikeEverywhere`, in `internal/replica`, has each version win. `TestHistoriesInWhichALostWriteIsAway`, in `lab/sim`, holds each depot to the version that it has, and requires the listing.
The reproduction is `lab/bugs/testdata/restoring-a-lost-write-splits-the-replicas/run` (at `ad775b05`).

A review retried what was listed. It found that [increments could count twice](recovered-increments-count-twice.md), that [deletes and removals went unlisted](recovered-entry-omits-a-lost-delete.md), and that [a set could take the wrong increments](set-that-saw-a-lost-increment-erases-another.md). Those are fixed.
