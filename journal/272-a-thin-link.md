# A leaf on a thin link

**Status:** in use.

**Summary:** On 64 kbit/s, a leaf's own writes reach its upstream within 1.5 s at p99 while it fetches an epoch, because bulk data is held to a window of about one round trip. Long transfers go on where their link failed. An idle leaf receives 35 MB a month.

`lab/cmd/leafbench` runs two real nodes over real TCP, at 64 kbit/s with a round trip of 600 ms and 1% loss. Each figure is one run of 410 writes, so its p99 rests on four of them.

## Writes behind a download

We guessed that a download could not delay writes, which go the other way. But their acknowledgements queue behind it, so TCP takes seconds to mend one lost packet.

| p99 of the leaf's writes | During an update | During a fetch |
|---|--:|--:|
| A fixed window of 20 kB | 4.07 s | |
| A window from the link's rate and least round trip | 2.73 s | 2.96 s and 3.63 s |
| The same, with 250 ms of queue, and fetches in blocks of 2 KiB with short queues | 1.42 s | 1.76 s |
| The same, with [probes of the round trip](273-urgent-prefixes.md#measured) | **1.55 s** | **1.50 s** |

The price is an idle link at times. In the last row it was 85% full. One shorter run of a fetch filled only 47%.

## A link that keeps failing

In the simulator, a change of 1 MB never crossed a thin link that was up for 20 s and down for 30. Each link began it again.
Now the receiver keeps what it has, and gives its length and hash on the next link. If the sender's next message begins with those bytes, it leaves them out. So the sender remembers nothing.

## Idle

| MB a month, in whole packets | Received | Sent |
|---|--:|--:|
| At first | 58.1 | 86.3 |
| Now | 34.9 | 26.3 |

The transport took the silence between pulses for a stall, and probed it with a new connection every 8 s. Only real TCP showed that.

## Old epochs

Slow leaves that began their fetches at different times pinned 17 epochs at one upstream. It now keeps four old ones at most.
