# A partial leaf that lacks over 32 MB of changes downloads the same 32 MB again and again, as fast as its link goes

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. A partial leaf that lacks over 32 MB of changes does not wait for an epoch as documented, but fetches the same 32 MB in a loop at full link speed (1.2 GB in 40 s for 42 MB), shows none of it, and raises no alarm.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: PL7 (docs/partial-leaves.md#limits: such a leaf "waits for the next epoch"), and L4 by PL1 (it converges within its
pace, plus the transfer).

What a user does: a ship is off while three depots put 60 photos of 700 kB under its prefix, 42 MB in all. It starts again.

Expected: it fetches them once, or else waits for the next epoch.
Got: it receives about 30 MB each second here, 1.2 GB in 40 s, and shows none of them, nor any later change. It has no alarm. That
goes on until an epoch, so for as long as the swarm has no quorum. With --monthly-budget it spends the month's budget on nothing.

## The cause

internal/protocol/leaf/send.go, Server.takePart, ends an update after maxUpdateBytes. Client.conclude then asks again at
once with a new position, and extract.Holder.Position abandons the refill's told layer. So extract.Source.beginRefill starts from
nothing. Nothing waits, or counts the tries.

Seen in 3 runs of 3. With --control there are 30 photos, which are fetched once.

## The fix

An update is cut short only if the leaf would keep its parts. The cut was there to bound the leaf's memory, so the leaf now does that itself: it holds its receipts back while it has over 32 MiB unapplied. The limit on an update's size has gone. A leaf of protocol 10 has no such bound, and keeps the bug.

## The test

`TestAPartialLeafFetchesALargeUpdateOnce` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-downloads-a-large-update-for-ever` stages it on real nodes.
