# A full disk could hang every change feed of a node for good, and the node could then not be stopped

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a disk that filled just as a feed had over 4 MiB to record in one step, which needs keys of about 1,000 bytes. Only a kill ended it. No document was affected.

**Found by:** a tester of the clients and connectors, on a real node.

## How it showed

20,000 documents with long keys were deleted, and the disk filled. No request for a feed was answered after that, even once there was room. There was no alarm, and SIGTERM did nothing.

## The cause

goleveldb writes a batch that is larger than its buffer as a transaction. If that cannot begin, it returns the error and keeps its lock. The node then closed the database to open it again, and waited for that lock for ever.

## The fix

Such transactions are turned off, for indexes, feeds and superseded values alike. A large batch goes through the log like any other.

## What it cost

A batch of that size is written twice, as smaller ones always were.

## The test

`TestADatabaseClosesAfterALargeBatchHasFailed` in `internal/daemon/localdb`.
