# Once one document's record passed 256 MiB, no empty disk could join

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes hundreds of depots that each add a mebibyte to one document while they are cut off.

## How it showed

A new depot stayed `joining`, and its alarm blamed the sender's hardware.

## The cause

A range ends only between documents, and is sent as one piece. A snapshot allowed a range 1 GiB, but the receiver took a piece of over 256 MiB for malformed.

## The fix

A piece may now be as large as a snapshot allows. The limit on [removed counters](removed-counters-and-claims-stay-for-ever.md) closes the way by which one client could build such a record.

## What it cost

A peer can make a node hold a piece of 1 GiB. A document that large is beyond a depot in any case: see [the memory that merged documents need](merged-document-needs-unbounded-memory.md).

## The test

`TestAPieceMayBeAsLargeAsASnapshotsRange` in `internal/protocol/transfer`.
