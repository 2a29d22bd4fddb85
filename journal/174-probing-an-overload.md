# 174. Probing an overload

**Status:** in use.

**Summary:** after each second of [overload](126-overload.md), a queue lets everybody wait for half a second. If no more come in the second half of that than it serves, the overload is over.

## The problem

A node with one core served 1,500 clients that each waited for their answer, at 1,805 batches a second, and refused none. When the same clients began just after an overload, it served 217 a second and refused 22,000, for as long as they went on.
They asked again as soon as they were refused, and the queue stayed overloaded as long as it refused anybody.

## Options

| | |
|---|---|
| Rely on `Retry-After` | Many clients ignore it, and all the others suffer |
| Hold each refusal back for a while | 100 ms still lets those clients send 15,000 a second, and longer is no quick refusal. Not built |
| **Stop refusing for a moment, and look** | Chosen. Clients that wait stop coming once they are all in the queue, and a real overload does not. The queue's bound on memory holds meanwhile |

## Figures

The same clients now get 1,841 batches a second, after 680 refusals. These are the shares of its capacity that the node answered in time under a real overload, in alternate runs on a very busy machine:

| | Before | With probes |
|---|---|---|
| Twice its capacity, 20 edits in a batch | 81%, 83%, 76% | 78%, 82%, 81% |
| Ten times, 50 edits (`BenchmarkOverload`) | 37%, 58%, 44% | 60%, 63%, 63% |

The measured capacity varied by a third between those runs, so they show only that probes cost nothing that can be seen. Neither reached the target of 80% at ten times. The peak was at most 257 MiB there.
A refusal may now take half a second. Clients that obey `Retry-After`, and are more than a quarter of a second's work, may still go on being refused: they return too slowly for a probe to gather them.

## Why ten times the capacity stays under 80%

At ten times, nine requests are refused for each that is served, so a refusal may cost a thirty-sixth of a write. A profile gave the kernel's sending of refusals alone 9% of the core, and the writes 53%.
The rest reads and parses the refused requests, and collects their stacks. The cheaper a write becomes, the worse this is. So 80% means leaving most requests unread.

We tried that: each refusal was held for 2 s ([the patch](patches/hold-refusals.patch)), so that the flood fills the node's connections and no more are accepted. Meanwhile a new connection asked for `/healthz`, six times in each run. The machine was busy with other work.

| | Answered in time, % of capacity | Answered from 2 s after the flood, % | Health checks answered within 3 s | Peak MiB |
|---|---|---|---|---|
| Refused at once | 58, 62, 53 | 100, 100, 100 | 10 of 10, within 2 ms | 257 to 270 |
| Held back | 77, 60 | 44, 68 | 2 of 12 | 378 |

A connection that has not been read cannot be told from the flood's. So holding back shuts out readers, operators and health checks too, and what waits in the kernel spoils the recovery. We kept the quick refusal.
At twice its capacity the same build answered 93% in time.
