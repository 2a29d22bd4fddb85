# A zone of one document, written 70 times a second, takes no writes from a ship at 64 kbit/s for over a minute while it is moved there

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. The old home goes on granting meanwhile.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: H11, docs/homes.md#moving-a-zone: the pause "is normally one trip".
Expected: a second or so, as with --control, whose writes have no idempotency keys. Got: 128 s, and 926 kB.

## The cause

home/move.go, handOver, closes the zone in the same write that has the last ten minutes' receipts, so all of those cross while it is shut.
Every forwarded write has one, and so does each of the Go client's.

## The fix

The home writes the receipts while the zone is open, and asks the successor until that shows them. It repeats this with those that came meanwhile, and closes the zone with the last 256 or fewer.
It closes it with more if a round has not shrunk them by a quarter, or after ten minutes. That link can barely carry the zone's receipts as they are made. A successor on f4a07a2b cannot say what it lacks, so a move to one pauses as before.

The command now lasts as long as the transfer. If it fails or is interrupted, it deletes its documents. Those that a crash leaves stay until the next move or opening.
To answer at once, and go on in the background, would have needed a new state, and callers take the answer to mean that the old home has let go.
A grant costs nothing more, and nor does a move of a quiet zone.

That brought the longest pause at the old home to 1 s. But the receipts went in one write, and the ship's own requests waited behind it until they got 503.
So they go in lots, each once the successor shows the last. The first has 256, and each is sized to take 4 s by how long the last did.

## The cost

In the reproduction the move takes 137 s, where it took 128. The longest pause is 1 s at the old home, and 5 s at the ship. On a fast link a move of 40,000 receipts waits for five lots, and not one. The home reads its receipts again for each.

## The test

`TestABusyZoneStaysOpenUntilItsReceiptsHaveCrossed` in `lab/leafsim` fails without the first half, and `TestALeafShowsItsGrantsWhileABusyZoneMovesToIt` without the lots.
`lab/bugs/testdata/move-of-a-busy-zone-over-a-thin-link-shuts-it-for-minutes` stages it on real nodes. It writes at both nodes throughout, and allows each a pause of a minute.
