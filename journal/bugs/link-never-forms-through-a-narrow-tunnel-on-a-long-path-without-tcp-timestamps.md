# On a geostationary path with no TCP timestamps, a depot never gets its handshake through a narrow tunnel

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It takes a rare combination: a tunnel that drops packets of over 576 bytes, a round trip of over a second, and `net.ipv4.tcp_timestamps=0` at one end.

**Found by:** a model testing failing links on real nodes. The kind and rank are model-labelled.

## The cause

On such a path the first packet is always sent twice, so the kernel has no sample of the round trip, and reports the greatest number that it can. `watchHandshake` slept for that long before it tried smaller segments.

## The fix

That number counts as no sample, and the time that connecting took stands in for it ([journal 632](../632-handshakes-that-go-by-the-path.md)).

## The test

Its folder in `lab/bugs/testdata`, on real nodes.
