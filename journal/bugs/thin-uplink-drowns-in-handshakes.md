# A depot on a very thin uplink could lose its links, and never get one back

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took an uplink of about 64 kbit/s with some seconds of queue, and one burst that filled it.

## How it showed

On real nodes, one write of 240 kB filled a queue of 64 kB, and all eight links fell. Two minutes later the depot still had no neighbour, and its uplink was full of nothing but handshakes.

## The cause

A node dials a missing peer afresh every second, so as to find a healed path at once. With a round trip of 8 s, every pair had many handshakes under way. They kept the queue full, and so each ran out of its 15 s.

## The fix

A live dial now fails at once if another is in its handshake with that address. Dials that have had no answer at all are repeated as before. In the same trial the depot had its eight neighbours back within 30 s.

## What it cost

If a path is cut in the middle of a handshake, that one address may be reached up to 15 s late.

## The test

`TestOneLiveHandshakeAtATimeGoesToAnAddress` in `internal/daemon/transport`.

## The review

It was read against dial-backs, dials that the mesh gives up, and its rests, and no fault was found. Behind a proxy that accepts connections during an outage, a heal may be found up to 15 s late every time. That was not measured.
The test could pass without the fix, since both handshakes then ran out at the same moment. It now also counts them.
