# After each release of a busy lock, a node reads the lock's whole history in the background

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a key that is claimed and released thousands of times with no epoch, at a node that has been restarted, or has taken a put which left a value as it was. That background work then costs more than the writes do, and grows until the next epoch.

**Found by:** the model that [played locks against real nodes](../800-playing-locks.md). The kind and rank are model-labelled.

## How it showed

One client took, renewed and released one lock. By the 3,000th hold, `Store.Restate` took 63% of the node's processor time, and the writes 20%. Release 0.4.0 has no such work.

## The cause

A node [completes the entries of its puts that raced a delete](put-that-races-a-delete-is-not-always-completed.md). Once it has made such a put, or may have before it last started, it notes the key of every delete, and then reads each such document whole, past the cache, to see whether a put of its own is in it.

## What was tried

Nothing. It could note only the keys that it has put to since the cut, or ask the cache's form of the document first. The first changes when the chore runs, and so redraws the simulator's histories. The second needs an argument that the cache keeps every such put.

## The test

`lab/bugs/testdata/each-release-of-a-busy-lock-rereads-its-history` counts the bytes that one look allocates, and is expected to fail.
