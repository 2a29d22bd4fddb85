# Finding the rate, and sounding a path

**Status:** in use.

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

A new depot fetched 10 MB on 2 Mbit/s and 600 ms, behind a modem that holds 10 s. These are real nodes, one run each.

| | Seconds | Usual queue | Longest |
|---|--:|--:|--:|
| Before | 49 | 0.87 s | 2.1 s |
| A queue is two packets | 57 | 0.03 s | 1.4 s |

One block is eleven packets, so that took every burst for a queue.

## Narrow paths that were not

While 600 nodes were founded on unshaped links, with busy cores, they logged 516 times that a path may drop large packets. The evidence was a silent link, and a kernel that accepted a second connection. An overloaded peer gives both.

The second connection now carries one byte and then two full packets each way, with no help from either loop, and the kernel's counts decide. A peer on 0.4.0 hangs up on it, and is judged much as before. Asking only for a TLS handshake would not do: it has no large packet.

## Connecting

Nothing shows progress before the first answer, so some timeout must be chosen. It was 16 s, and now goes 16, 32, 64 and round again while dials are in vain. Longer brief dials would not help, since the mesh keeps only its newest 32. A fetch's extra dials now allow for four round trips too.
