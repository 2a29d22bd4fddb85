# Documents that a depot created and deleted during an outage are still sent to every node

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot that makes and deletes very many documents under random keys during an outage can take minutes to converge, though nothing is lost.

## How it showed

A depot with a 3 Mbit/s uplink made and deleted 1.44 million documents, and left one. That one reached the others 99 s after the link healed, and each of them received 31 MB.

## The cause

A run drops a deleted document's values, but keeps its key, its creation and its tombstone, for a receiver that had heard the creation. Nobody has, if the changes never left the depot.

## The fix

None has been tried yet. The sift could leave out each incarnation that began and ended among the changes that no other node has. It must be sure of that across a restart, or a delete would be lost.

## What it cost

Nothing yet.

## The test

The reproduction, which is expected to fail. Its small version counts bytes.
