# On a full or failing disk, a repeat of a stored write was refused if it came together with a new write

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a disk that refused writes, and other clients writing at the same moment. The repeat got 507 or 503 and not its `change`. Nothing was lost or counted twice.

**Found by:** a developer, by reading, and then in a test of the store.

## How it showed

A write was acknowledged, and then the disk failed. Sent again alone with its `Idempotency-Key`, it was acknowledged. Sent beside a new write, it was refused.

## The cause

Writes share a sync in groups. If that fails the whole group is refused, since any answer may rest on an earlier write of the group. A repeat of a durable write rests on none.

## The fix

Such a repeat keeps its answer. A repeat of a write in the same group is still refused with it.

One case is left as it was, on purpose. A node that starts on a disk that it cannot write refuses repeats of the earlier start's writes until it can. Its log may end in a write whose sync failed, and to acknowledge that could lose it.
A 5xx never says that a write was not made, and the table of errors now says so too.

## What it cost

Nothing.

## The test

`TestARepeatIsAcknowledgedThoughItsGroupIsRefused` in `internal/storage/store`.
