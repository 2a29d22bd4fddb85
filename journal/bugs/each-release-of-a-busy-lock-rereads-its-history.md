# After each release of a busy lock, a node reads the lock's whole history in the background

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a key that is claimed and released thousands of times with no epoch, at a node that has been restarted, or has taken a put which left a value as it was. That background work then costs more than the writes do, and grows until the next epoch.

**Found by:** the model that [played locks against real nodes](../800-playing-locks.md). The kind and rank are model-labelled.

## How it showed

One client took, renewed and released one lock. By the 3,000th hold, `Store.Restate` took 63% of the node's processor time, and the writes 20%. Release 0.4.0 has no such work.

## The cause

A node [completes the entries of its puts that raced a delete](put-that-races-a-delete-is-not-always-completed.md). Once it has made such a put, or may have before it last started, it notes the key of every delete, and then reads each such document whole, past the cache, to see whether a put of its own is in it.

## The fix

For a key with 256 entries or more, the node remembers whose puts could still race a delete, and the next look reads only what has come since (`crdt.RaceWatch`). A put is safe if its incarnation has its creation, and every tombstone of that has seen the put. That needs no verdict, so none can overturn it. In any other case the key is read whole, as before.

| Option | Why not |
|---|---|
| Note only the keys that the node has put to | A restart forgets them, and a key that is put twice and deleted would stay slow |
| Skip the look after a conditional delete | A key with plain deletes would stay slow |
| Ask the cache's form of the document | It is abridged, and we had no argument that it keeps every such put |

One look now allocates 2 kB after 100 holds and after 800, where a whole read took 660 kB at 100. The processor time of a real node was not measured again.
The hashes of the simulator's first 100 histories are unchanged. Its keys are seldom so long, so a temporary build watched every key and checked each answer against a whole read. In 200 other histories, no look passed over a put that had raced.

## What it cost

A little memory for each of at most 4,096 keys, until the next swap. Further keys are still read whole. So is a key until the next epoch, once a put of the node's own may really have raced a delete of it.

## The test

`TestTheLookAfterADeleteCostsNoMoreAsAKeysHistoryGrows` in `internal/storage/store`. Those beside it race puts with deletes of a busy key.
