# A returning depot fetches the keys of documents that were created and expired while it was away

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Swarms in which thousands of documents with random keys expire each hour. A return then moves up to about 1 MB more, or more with long keys. An expired document's key also stays on disks and in new backups for up to six weeks.

**Found by:** a tester who attacked the fix for [a batch whose hold expired later](batch-falls-because-its-hold-expired-later.md), on real nodes.

## How it showed

4,000 sessions were made and expired while a depot was away. Its return took 101 kB, where it had taken 2. With all 45,056 epitaphs in use it took 1.13 MB.

## The cause

That fix made it. Epitaphs are part of the snapshot, and so of the net change.

## The fix

None has been tried. Every node must have the same epitaphs, since they decide verdicts. They could name a key by a short hash, which would bound the bytes and hide the key. That alone would not do: the test allows five bytes for each, and a hash that never spared the wrong write would need eight or more. The fix is kept, because its bug quarantined bookings in an ordinary outage.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/expired-keys-travel-though-nothing-changed`, which is expected to fail.
