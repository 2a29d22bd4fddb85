# A read error that passed, during a start, made the node delete a sound log

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took reads of both files of the log failing for a moment while a node started.

## How it showed
Reads of the log failed with EIO for two seconds. Within 40 ms the node had deleted both files, and all 300 writes of a cut-off depot were gone.

## The cause
A page that the disk refused was taken for zeros, which recovery could not tell from bytes that were really gone. The first checkpoint then deleted the files.

## The fix
Reading a file now says whether any page was refused. Such a file of the log is renamed `.unread`, and one of the own-writes log stays as it is. Each start tries them again, and so does a running node, after pauses that double from a second to four minutes.
What they yield is applied, and a kept file is deleted once it has been read whole. No hole is filled before five tries.

If the error outlasts those fifteen seconds, has taken only part of both files, and every other depot has answered, the hole is still filled and its writes are counted as lost. That is [an open bug](long-read-error-loses-sound-writes.md).
The alarm that writes may have been lost stays up after they have come back, until an operator clears it.

A review found that the node then deleted the file once it could read it, which it no longer does, and that [the index and the tables](passing-read-error-keeps-a-depot-down.md) were not tried again.

## What it cost
Stranded writes land up to fifteen seconds later after a real bad sector. A main file with such a sector stays on the disk until an operator deletes it.

## The test
`TestAReadErrorThatPassesCostsNoWrite`, in `internal/storage/store`, and `TestNoWriteIsGivenUpWhileADiskMayOnlyBeWakingUp`, in `internal/replica`.
