# Tunnels that drop large packets, or fail over

**Status:** in use.

**Summary:** two ordinary faults of a tunnel stopped sync with no alarm. A path that drops large packets is now noticed, and new links use smaller segments: a 3 kB write arrives after 4.5 s, where it never did.
BBR is no longer restarted once the path has become longer: a link that had stuck at 70 kbit/s for five minutes keeps up.

## Large packets

Real nodes, behind a router that drops packets of over 1,400 bytes and says nothing. Handshakes and heartbeats fit, so each link came up, was sent the waiting write, and died.

| Option | For and against |
|---|---|
| `net.ipv4.tcp_mtu_probing`, or clamping at the router | Both work, and neither is the program's to set |
| Always 1,200 bytes, as QUIC begins | One call, and no delay. It costs 0.7% in headers on an ordinary path, but seven times the packets where frames are 9,000 bytes, and it fails under 1,280. Not built |
| Smaller segments after any link dies | A third of the swarm going away would shrink the links of all the rest. Not built |
| Tell by TCP's counters | With large frames stuck both ways, nothing arrives at all, just as in an outage. Not built |
| **Open a second connection while the link is stalled** | Chosen. If that opens and the link still dies, the path is alive, and the next links use 1,200 bytes. If one of those dies at once, 536 |

The limit is for the node and not for the address, because the mesh is as likely to dial another hub next. It is put on the listener too, as the other end may dial first.
A paused peer, or a NAT that has forgotten one connection, looks the same, and costs that 0.7% on the links of the next half hour.

With the fault in either direction, the write and the one behind it arrived 4.5 s after it was made. That is the mesh's four seconds of silence, and one dial. On a link of 256 kbit/s with a round trip of 600 ms it took 13.3 s.

## A longer path

The round trip went from 30 to 600 ms with the connection intact. With `--uplink`, writes of 30 kB/s on a link of 20 Mbit/s converged 176 and 69 s after the last. Without `--uplink`, or with 600 ms from the start, they took under a second.

[Restarting BBR](101-what-holds-a-hub-back.md) was the cause. A new BBR takes the kernel's least round trip of the last five minutes, and would doubt it after ten seconds. It was restarted twice a second, so its window stayed at four packets.
It is now left alone while the round trip is over twice that least one, and 50 ms. The same run converges within a second. A standing queue stops the restarts too, which is right, since the link is then full.
Dialling afresh would also have forgotten the old path, but a long queue would have passed for a new one, and dropped sound links.

The governor had the same flaw, found by reading. It took the longer path for a queue, and would have held bulk links at 64 KiB/s for those five minutes. A delay that outlasts 20 s of slowing down now becomes its floor.

## A buffer on the way

A fetch through a proxy of 256 kbit/s said `offline` after a minute. A link's window is 2.5 round trips, and the round trip is timed by pings that wait behind the window. Where something will buffer any amount, each raised the other without end.
The estimate may now rise by at most 1.2 s over its lowest. With 0.6 s, a fetch that failed over to a geostationary path became too slow for its test.

## Tests

`path_linux_test.go` in `daemon/transport` sends real packets through a tunnel device, in a network namespace of its own. It needs root.
