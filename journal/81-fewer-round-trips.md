# Fetching over the link that is already there

**Status:** in use. Our first answer, channels, was built in `c3f6f7c` and removed in `7f22022`, in favour of the second. [Entry 96](96-where-a-long-path-goes.md) counts the round trips again, with real packets.

**Summary:** a returning depot first made a link to a neighbour, and then dialled that same neighbour again to fetch the snapshot. That cost two round trips, and it could not work at all if the neighbour was behind NAT.
Snapshots now travel on the neighbours' own link, in either direction. A tiny rejoin fell from 9.6 round trips to 5.6, TCP and TLS included.

## The problem
On `geo` a round trip is 1.26 s, so a rejoin that moves only a few kilobytes still took twelve seconds, and Yjs was two to three times faster. Separately, a hub that had lost its disk could
not be refilled by depots that it could not dial ([entry 80](80-hubs-and-dial-only-depots.md)). Both came from one choice: a fetch had connections of its own, which the fetcher dialled.

We measured with four real nodes and 50,000 documents. One returns, two epochs behind and with one write of its own, through a proxy that delays everything by a round trip of one second. The clock stops when it
has the new epoch and the others have its write. Each figure is one run; the delay leaves little room for noise.

## The options

| | Round trips | Behind NAT | |
|---|---|---|---|
| A second connection, dialled by the fetcher (`8c622c3`) | 9.6 | fails | |
| Ask the neighbour to dial a second connection back | more than that | works | Not built |
| **Channels:** the transport carries extra links inside the neighbours' connection, as SSH does (`c3f6f7c`) | 7.6 | works | No protocol had to change |
| **One scheduler for all bulk data, on the neighbours' link itself** (`ca017b5`) | **5.6** | works | Chosen |

Channels saved exactly the second connection's two round trips. The other two went when the fetch and the trade of changes stopped asking and waiting in turn, which needed those protocols to be rewritten anyway.
Once the scheduler could share a link with live changes, channels were some 300 lines that did the same job one layer down, so we removed them.

**What was lost with them.** The transport knew which bytes were bulk. It let live frames overtake them, paced downloads by `--downlink`, and slowed them by itself if no speed was configured. It now does that
only for the extra connections that a fetch dials when few neighbours hold the epoch. Between neighbours, the scheduler paces by `--uplink` and keeps each link's queue short. We measured what the flags are then worth, on
eight nodes on one busy machine, with real packets and 1% loss, at a twentieth of the data, the rate and `leo`'s speed (one run each, on a build just before `ca017b5`; the floor was 9.2 s):

| Flags | Seconds to converge | Live lag, p99 |
|---|---|---|
| `--uplink` and `--downlink` | 22.1 | 0.8 s |
| `--uplink` alone | 22.7 | 1.2 s |
| neither | 31.3 | 3.4 s |

So a node with no `--uplink` still keeps within the bound of 5 s, but the flag is worth setting.

## Where the first three go

| Round trip | |
|---|---|
| 1 | TCP |
| 2 | TLS 1.3. It also agrees on the protocol's version, by ALPN, so that costs nothing |
| 3 | The two hellos. Each gives the sender's epoch and the newest that it has heard of, so the fetch starts with the next frame |

We looked at three ways to save one more, and built none.

- **TCP Fast Open** needs a cookie from an earlier connection to the same address, and some NATs drop a first packet that has data. A depot that returns often has a new address.
- **TLS early data** is not offered by Go over TCP, and it can be replayed.
- **QUIC** would merge the first two round trips, but carried a small fraction of TCP's rate on lossy links in [entry 10](10-transport.md).

## Agreeing on a version
The version used to be one fixed name in the TLS handshake, and a second number in the mesh's hello. Any change meant restarting every depot together. Now a node offers each version that it speaks, and the newest common one is used.
If there is none, TLS would fail before either side learned who the other was, and an operator would see only an address. So every release also offers version 0, which proves both names and then hangs up, and the alarm can name the depot to upgrade.
