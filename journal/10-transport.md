# The transport, and the loop that it feeds

**Status:** in use. [Entry 30](30-waits-on-one-core.md) reversed its last section: on a single core, jobs now run at a slightly lower priority.

**Summary:** peers talk TLS over TCP with BBR, which does not mistake loss for congestion. Certificates never expire. Bulk transfers get what live sync leaves.

2027-01-04. All figures are from a shared, busy machine.

## TLS over TCP, with BBR
Satellite links lose 1% of packets. In early experiments one connection at that loss carried:

| Mbit/s | 60 ms round trip | 600 ms |
|---|---|---|
| TCP, Cubic | 1.7 | 0.3 |
| quic-go | 2.6 | 0.3 |
| TCP, BBR | 91 | 15 |
| a QUIC fork at a fixed rate | 87 | 39 |

The fork must be told the true rate, and took 17 to 25 times the processor. So: the standard library's TLS, BBR set on each socket,
and a loud warning without it. Go listens with Multipath TCP by default; we turn that off.

Live sync may cost 10 bytes a change, so overheads matter. A frame's header is 1 or 2 bytes under 2 KiB. Frames wait for the end of the
loop's turn and share a TLS record: twenty 10-byte frames cross as 242 bytes. With X25519 alone, no tickets and no chain, a whole
mutual handshake is 1,467 bytes, both ways together, and took 2.6 ms on loopback. The price is no post-quantum key exchange. One link
moved 520 MB/s on loopback.

## Certificates do not expire
Expiry is the usual defence against a stolen key. Here it would shut out exactly the depot that matters most: away for months, its clock
wrong, holding the only copy of its writes. A long life does not help a clock reset to 1970. So dates are ignored, and a stolen credential
must be revoked. Enrolling 1,000 names, each synced to disk, took 0.29 s.

## Bulk gets what live sync leaves
Every byte is charged to a token bucket for its direction, set at 90% of the link, and only bulk waits. Two details: a download's TCP
acknowledgements are charged to the uplink (100 Mbit/s down is 2 up, by arithmetic), and bulk writes of up to 512 bytes do not wait, or a node's
requests would queue behind its own uploads.

With no rate configured, a governor watches how far the live links' round trips rise above their best, and slows bulk by a fifth while the median is
over a threshold. Measured with 2.4 Mbit/s of live frames and 16 greedy bulk links through 15 Mbit/s, with buffers of 600 kB and 4 MB:

| | runs | live p50, ms | live p99, ms | bulk, Mbit/s |
|---|---|---|---|---|
| unpaced | 2 | 1,238 to 2,183 | 3,240 to 3,820 | 11.7 to 11.8 |
| **rate configured** | 2 | 3 | 10 to 11 | 11.0 |
| governor: 200 ms, +10% a look (first guess) | 6 | 97 to 913 | 1,565 to 2,555 | 10.3 to 11.6 |
| 200 ms, +4% | 4 | 13 to 2,086 | 1,738 to 3,093 | 10.1 to 11.7 |
| 100 ms, +10% | 4 | 69 to 98 | 1,189 to 1,326 | 10.8 to 10.9 |
| 100 ms, +4% | 4 | 6 to 9 | 587 to 953 | 10.4 to 10.7 |
| **100 ms, +4%, and +20% after 8 calm seconds** | 4 | 4 to 7 | 1,086 to 1,885 | 9.7 to 10.5 |

We kept the last although its tail is worse: at +4% alone, one false alarm would slow a 100 Mbit/s download for a minute. The governor must
build a queue in order to see it, so **set `--uplink` and `--downlink`**. The machine's kernel had no `netem`, so these runs have no added delay or loss,
and the governor is untested on a long path. To repeat them, as root:

    go test -c -o transport.test ./internal/transport
    unshare -n sh -c 'ip link set lo up mtu 1500 gso_max_size 1500 &&
      tc qdisc add dev lo root tbf rate 15mbit burst 16k limit 600k &&
      TIDELINE_SHAPED=1 ./transport.test -test.v -test.run LiveBesideBulk'

## Jobs keep their priority
On one core, folds and fetches compete with clients. The obvious cure is to lock each job to a thread and lower its priority. We tried it on a small
HTTP server held to one core, with a million live objects, jobs that allocate and hash without yielding, and 500 requests a second. Three runs of 20 s each; other work shared that
core, heavily in two of them, so only large differences mean anything.

| jobs | GOMAXPROCS | p50, ms: plain | nice 10 | nice 19 | p99.9, ms: plain | nice 10 | nice 19 |
|---|---|---|---|---|---|---|---|
| 1 | 2 | 1.4 to 5.4 | 0.9 to 3.1 | 1.0 to 3.1 | 25 to 100 | 25 to 129 | 18 to 68 |
| 1 | 4 | 1.2 to 3.2 | 1.0 to 3.4 | 1.1 to 1.7 | 25 to 94 | 20 to 60 | 67 to 500 |
| 1 | 8 | 1.3 to 1.8 | 0.9 to 3.3 | 1.0 to 2.8 | 29 to 81 | 23 to 63 | 26 to 65 |
| 3 | 2 | 22 to 35 | 22 to 32 | 22 to 51 | 84 to 265 | 88 to 373 | 92 to 285 |
| 3 | 4 | 5.2 to 11 | 1.2 to 4.5 | 1.3 to 4.8 | 41 to 98 | 51 to 266 | 63 to 193 |
| 3 | 8 | 2.3 to 3.0 | 1.2 to 2.6 | 1.3 to 6.4 | 30 to 115 | 29 to 103 | 24 to 881 |

Lower priority helps the median a little and the tail not reliably, and nice 19 stalled requests for up to 0.9 s. That looks like inversion: the collector
must stop every thread, including one that the kernel is starving. So jobs are plain goroutines. What did matter was **GOMAXPROCS well above the number of jobs**, even on
one core: with three jobs, going from 2 to 8 cut the median tenfold, because the kernel then does the scheduling, and favours a thread that has just woken.
