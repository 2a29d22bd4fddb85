# Finding the rate, and sounding a path

**Status:** in use. [The sounding has since changed.](1040-a-gap-is-the-only-evidence.md)

**Summary:** a node that is not told its link's speeds finds them from the queue in its modem, and the protocols pace by them. A path is taken to drop large packets only once it has been seen to.

## The rate

By default nothing paced bulk data on live links. The old governor slowed only the extra links of a fetch, never went under 512 kbit/s, and gave way to any other program's queue.

| Option | For and against |
|---|---|
| Time the protocols' own pings | They wait behind blocks and behind a busy loop. The kernel's round trips do neither |
| The median delay of the links, as before | A hub whose ships are all full would blame itself. A queue in its own modem delays every link, so we take the least |
| Slow down while there is a queue, as LEDBAT does | Beside another download the node gets nothing |
| **A trial: slow down, and believe the rate only if the queue goes** | Chosen. If it stays, the node paces nothing for 15 s to 2 minutes |

What failed in a model of the modem:

- Trials of one direction at a time never ended a queue in both. The second now joins the first.
- A rate that had overshot by half looked unused, so the wrong direction was tried first, and the queue averaged 0.7 s.
- A queue that passed by itself made a rate of the live traffic. A first rate now needs the traffic to have slowed.

## Measured

A new depot fetched 10 MB on 2 Mbit/s and 600 ms, behind a modem that holds 10 s. These are real nodes, one run each.

| | Seconds | Usual queue | Longest |
|---|--:|--:|--:|
| Before | 49 | 0.87 s | 2.1 s |
| A queue is two packets | 57 | 0.03 s | 1.4 s |
| A queue is 10 kB, and a rate falls by a twentieth | 49 | under 0.05 s | 1.6 s |

One block is eleven packets, so the first took every burst for a queue.

`freight` on six nodes, on a machine that ran only these and [the comparison](873-the-comparison-again.md). Old and new alternated, with seeds 87001 to 87003. The new build has other changes too. The floor is 9.2 s.

    tideline-lab bench rejoin --unpinned --link leo,… --scale 0.05 --condense --age 2 --moment 0.5 --margin 4s

| | Seconds at `67331475` | At `61dd73d4` | Write to visible, p99, before | After |
|---|---|---|---|---|
| `leo`, told its speeds | 13.8, 12.9, 14.4 | 13.4, 13.9, 14.7 | 0.59, 0.77, 0.56 | 0.64, 0.66, 1.82 |
| `untold`, as by default | 18.0, 18.5, 17.5 | 15.2, 15.2, 15.9 | 3.30, 3.46, 3.23 | 0.79, 0.83, 1.66 |
| told, with `bursts,handovers,deep,download` | 18.5, 16.2, 20.4 | 18.7, 18.3, 18.5 | 1.20, 1.20, 1.99 | 1.15, 1.73, 1.35 |

The default cost 30% more than being told, and now 9%. We did not find why the third seed's lag was longer.

**What is left.** A rate is found only once the link has been full for two seconds, and by then the sockets hold more. On nine nodes with uplinks of 450 kbit/s, the lag was still 4.5 s, from 4.9, where told nodes have 0.6.
The downlink's rate makes no allowance for live changes, so if those fill much of it a trial fails, and nothing is paced. A share beside a real competing download has been measured only on nodes that were told.

## Narrow paths that were not

While 600 nodes were founded on unshaped links, with busy cores, they logged 516 times that a path may drop large packets. The evidence was a silent link, and a kernel that accepted a second connection. An overloaded peer gives both.

The second connection now carries one byte and then two full packets each way, with no help from either loop, and the kernel's counts decide. A peer on 0.4.0 hangs up on it, so one that is overloaded can still be misjudged. Asking only for a TLS handshake would not do: it has no large packet.

## Connecting

Nothing shows progress before the first answer, so some timeout must be chosen. It was 16 s, and now goes 16, 32, 64 and round again while dials are in vain. Longer brief dials would not help, since the mesh keeps only its newest 32. A fetch's extra dials now allow for four round trips too.
