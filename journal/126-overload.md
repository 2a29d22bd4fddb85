# 126. Overload

**Status:** in use.

**Summary:** a little work runs at once, and the rest waits unparsed. A queue refuses only after more has come than it got done for three seconds in a row, or when its memory is spent. The number of connections follows the memory.

## The problem

A node with one core and `--memory 192MiB` was sent batches of 50 edits at twice its capacity, by clients that gave up after 3 s. After 20 s it answered none in time, and had 944 to 1,115 MiB. With single edits it answered 2% of its capacity.
It parsed every request before it queued it, queued without bound, and served the oldest first, whose client had just gone.

An earlier build had refused any write that waited 5 s. That turned away 228 of 600 batches that came at once during a rejoin ([the bug](bugs/rejoining-depot-refuses-a-burst-of-clients.md)), and the cure was to refuse nothing.

## Options

| | |
|---|---|
| Refuse by the time waited, as CoDel does | That is the earlier bug. A burst and an overload both make a long queue |
| Serve the newest first when the queue is long | It refuses nothing, but starves the oldest for good if a fixed set of clients keeps the queue long, and does not bound memory |
| **Refuse when more comes than is done, for seconds on end** | Chosen. A burst stops coming. Clients that wait for their answers come exactly as fast as they are served. A disk that pauses does nothing at all, which is not counted |

Short writes, long writes and pages each have a queue, so a flood of batches refuses no single write. Redis clients are never refused: there are at most 1,024, and each waits for its answer.

## Wrong guesses

- **Counting the requests that were served.** At 1.03 times its capacity the queue grows too slowly to show, until every answer is just too late. Work now counts only if its client was still there.
- **Taking a period with no useful work for a pause.** That is also what a full collapse looks like, and the simulated node stayed at half of its capacity. A pause is a period in which nothing ended at all.
- **Bounding only the queue.** At ten times its capacity the node still reached 413 MiB in ten seconds, on 16,384 connections.

## Figures

`go test ./e2e -run xxx -bench Overload -benchtime 1x`. It measures the node's capacity for 6 s, offers a multiple of that for 30 s, and then half. The four cases ran side by side on one virtual machine of 32 cores.
The target is 80% of the capacity answered in time, under 512 MiB. **The memory is met, and the 80% is missed.**

| Edits in a request | Load | `450e2491`: in time, % | Peak MiB | `5e98dfca`: in time, % | Peak MiB |
|--:|--:|--:|--:|--:|--:|
| 50 | 2× | 3, 3, 3 | 990 to 1,012 | 70, 69, 61 | 229 to 239 |
| 50 | 10× | never ended | | 44, 24, 33 | 244 to 254 |
| 10 | 2× | 1, 8, 3 | 842 to 905 | 76, 59, 45 | 269 to 281 |
| 1 | 2× | 73, 73, 51 | 775 to 810 | 133, 109, and one that never ended | 373 to 399 |

From 2 s after the load fell, the new build answered all in ten of those eleven runs, and 74% in one. The old one answered under 3% of batches.

Those clients could use the node's core too. Three more runs kept them off it, on a machine that was short of processor itself, and were **worse**: 32, 25 and 71% in the first row, 5, 1 and 33% in the second, and 19, 8 and 113% in the third. The fourth ended once in three.
Memory stayed under 310 MiB, and 68 to 100% were answered afterwards. In the bad runs the machine as a whole used twice the processor, which points at the clients, but that is not shown. A Python client at 2× got 92 to 103%.

At ten times the capacity, a profile gives the writes 37% of the core. Most of the rest reads requests and sends refusals, at about 110 µs each, of which the kernel has a third. So that row cannot reach 80% while every request is read and answered by `net/http`.
What is left to try is to stop reading from some connections while the node is overloaded, and to refuse without parsing headers. A write also gets dearer as the overlay's tables pile up, so the capacity of the first seconds is too high a base.
