# A retry brought back a replaced value, because it might have closed a ring in another field

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took two depots that retried one value, and a client of one that then replaced it. The other's entry also had a second field, in which a write had replaced an earlier retry's value. The old value then showed or was a conflict, by its timestamp. The new one was kept.

**Found by:** a developer, in one of about 20,000 fresh tales of retries.

## How it showed

C retried `x` and then overwrote it. A retried an entry with `x` and `b`. When they met, the old `x` showed, and the new one was a conflict.

## The cause

A retry that cannot tell which copies it comes after says so. It then keeps its values though their twins were replaced, since retries in a ring could otherwise lose them all. It said so for all of its fields at once, though A's doubt was only about `b`.

## The fix

No ring leaves one member of the document. So a retry now names the members that it is in doubt about (`internal/crdt/retry_rings.go`), and a retry that it names and that has fallen puts only that member in doubt.
A retry that writes over a value whose own past has yet to arrive is still in doubt about all, as [the promises](../../docs/promises.md#merging) say.

## What it cost

A few bytes in such a retry for each of those members.

## The test

`TestADoubtAboutOneFieldBringsNoOtherBack` in `internal/crdt`.
