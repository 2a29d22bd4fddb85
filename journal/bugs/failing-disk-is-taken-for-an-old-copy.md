# A depot with a failing disk stopped answering reads when a copy of that disk joined the swarm

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It took a node that was started from a copy of a disk that was refusing writes.

## How it showed
The simulator found it. The depot said that its disk was an old copy, and answered 503 `joining` for as long as the disk failed.

## The cause
The copy handed a refused write to the swarm. A neighbour then showed the depot a write of its own that it lacked, which is how an old disk is recognised.

## The fix
Writers of the present start are left out of that test, since no disk can have more of those than refused writes. After a restart the depot still joins again, for as long as it takes to fetch that write.

## What it cost
Nothing.

## The test
`TestARefusedWriteOnACopyDoesNotMakeItsOwnDiskAnOldOne`, in `internal/replica`.
