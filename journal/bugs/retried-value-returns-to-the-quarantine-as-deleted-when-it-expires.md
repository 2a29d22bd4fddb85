# A value that shows is quarantined as "deleted" when its document expires, and is missing from the lapsed document, if two depots had retried it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: two depots that retry one entry while apart, one just after a delete of the key, and an expiry.
Promise: T3, a deadline that had seen a write takes it unquarantined; Q2; Q6; K7.

Expected: an empty quarantine, and {"n": 5} lapsed. Got: the settled entry is back as "deleted", and no lapsed entry has n.

Cause (from the signs): the twin in the deleted incarnation is hidden only while the other stands. When that one expires it is listed
again, and dueIn and onlyIn (internal/crdt/deadline_lapsed.go) then leave the value out of the lapsed entry.

With --control only the depot that deleted retries.

## The cause

As guessed: `weighTwins` chose the copy that stands for its twins among those in sight, and one that a deadline hides is not. [The same for increments](increment-that-two-depots-retried-counts-twice-after-an-expiry.md) had been fixed alone.

## The fix

From format 11, what lapses with one copy is listed with no other. A copied value that itself raced a deadline is still listed as `expired`, as the rules promise; the first form of this fix hid that too. The fold that hands a copy out says so in its note, for twins that come epochs later. It drops those that lie in a document which has gone for good, and marks them as gone with a twin, so that they take no third copy from a document that stands.

## What it cost

No bytes, since the mark is a new value of a byte that every note has. A document with twins out of sight takes one more pass over them.

## The test

`TestAValueThatShowedLapsesThoughItsTwinRacedADelete` and `TestAValueThatHasLapsedIsNotListedWithALateTwin`, in `internal/crdt`.
`lab/bugs/testdata/retried-value-returns-to-the-quarantine-as-deleted-when-it-expires` stages it on real nodes.
