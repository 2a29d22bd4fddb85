# A depot that is cut off says that it is fresh until it notices, which takes some seconds

**Status:** limit

**Rank:** 3, broken promise

**Exposed:** Every depot whose link goes silent: for about 4 s in a small, fast swarm, and at most 12 s, or 28 s if it still hears a minority. Send `Tideline-After` where a read must show a certain write.

**Found by:** an audit of the documents against the promises.

## How it showed

`docs/promises.md` gave these times as a limit. But P19 says that a node marks its answers stale while it is cut off from a majority, and allows no delay.

## The cause

A node is fresh for as long as its lease lasts, and only silence ends that.

## Why it is given up

In the first moments of a cut, a node has received exactly what it would have with no cut, so it must answer alike in both cases. To be right, it would have to hold each answer until a majority had replied, or else mark it stale.
Every read would then wait for a satellite's round trips, and at a cut for a timeout, where the third promise is that a depot goes on answering from its own disk. Or every answer would be stale, and the mark would say nothing.
A shorter lease narrows the gap and cannot close it.

## The two histories

1. C's link is cut at noon, and A takes a write a moment later.
2. No link is cut, and nobody writes. C's next heartbeat is lost once, and sent again.

Until that heartbeat is overdue, C has received the same frames in both. It must be stale in the first, and fresh in the second.

## A second look

The argument holds for silence. It does not for a link that is closed, as when a depot's only hub stops: the depot then knows that it has no neighbour, and it still said fresh until its lease ran out. It now says `offline` at once (`TestADepotWhoseLinksAreAllClosedIsStaleAtOnce`).

A model that tried to break the argument objected that the brief sets no time for a read, so that every read could wait for a round trip. We hold that this would break the third promise on every healthy node.

## The test

`lab/bugs/testdata/cut-off-depot-says-fresh-for-some-seconds` reads at a simulated depot a second after its cut, and is expected to fail.
