# By HTTP/2, a large batch could never cross a geostationary link

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took TLS, a client that speaks HTTP/2 from across a satellite link, and a batch of over 13 MB. No release had it.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

At a round trip of 600 ms, a batch of 15 MB got 400 after 121 s, every time. By HTTP/1.1 it took 5 s.

## The cause

[An earlier fix](large-writes-on-one-http2-connection-starve-each-other.md) gave each request a window of 64 KiB. That allows 107 kB/s on such a link, and a body has two minutes.

## The fix

Each request has a window of 256 KiB, so the largest batch needs 64 round trips. That is under 80 s across two geostationary hops. To bound the memory, a connection carries fewer requests at once.

## What it cost

A connection carries 100 requests at once, watches included, and not 250. If they all wait it may hold 25 MiB. At a round trip of over 1.8 s, the largest batch still needs HTTP/1.1.

## The test

`TestTheLargestBatchCrossesTwoGeostationaryHops` in `internal/server/httpapi`.
