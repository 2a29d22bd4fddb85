# Bytes spent on nothing, and proxies

**Status:** in use.

**Summary:** three faults cost an idle depot up to 140 MB an hour. Two holders of a snapshot no longer keep joining each other, dials that come to nothing are spaced out, and `status` counts them. An HTTP proxy in `ALL_PROXY` is used, where it was passed over.

## Two holders

A pause of two seconds in a compaction took an idle depot from 1 kB/s to 34 to 42, until the next epoch, in six of eight tries. A join says that the peer has nothing, and its next message that it has everything.
The holder acted between the two, and joined back. By then the other had left, and did the same. The scheduler now reads both before it tells anybody. In six tries of six the depot stayed at 1.1 kB/s, and the simulated test went from 36 kB in ten seconds to none.

## Dials

| GB a month, both ways | Before | Now |
|---|--:|--:|
| An idle member of a swarm of three | 2.6 | 2.6 |
| A removed depot that is left running | 16 | 0.4 |
| A depot whose two hubs are down, counted at a router | 2.3, and `status` said 0 | 1.1 at first, and 0.34 after two minutes |

A removed depot was refused after a whole handshake, and dialled again at once. A pause for each address would not do, since a swarm of 600 always has one that is due. So the pause is the node's, and doubles to 20 s, which keeps its alarm up.

A depot that reaches nobody started four dials a second, and the kernel repeated each one's first packet seven times. Now only one dial at a time lasts ten seconds, and the others 2.9.
After two minutes it starts two in three seconds. With the kernel's repeats, a packet still sets out about twice a second, so a healed link is found as soon. A pause that went on growing would save little more, and would add to every return.

Failed dials were in no count, because the library closes their sockets before they can be asked. The dialler now holds a second descriptor until it has read the kernel's figures.

## Proxies

`golang.org/x/net/proxy` speaks only SOCKS5, and dials directly if `ALL_PROXY` is anything else. `CONNECT` is one request and one answer of `net/http`, so it needed no new library. A value that cannot be used now stops the start.
`HTTPS_PROXY` is still not read. Many machines set it for the web, and their depots would have begun to dial through a proxy that refuses port 7300.
