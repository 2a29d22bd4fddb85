# 126. Overload

**Status:** in use.

**Summary:** a little work runs at once, and the rest waits unparsed. A queue refuses only after more has come than it got done for three seconds in a row, or when its memory is spent. The number of connections follows the memory.

## The problem

A node with one core and `--memory 192MiB` was sent batches of 50 edits at twice its capacity, by clients that gave up after 3 s. After 20 s it answered none in time, and had 944 to 1,115 MiB. With single edits it answered 2% of its capacity.
It parsed every request before it queued it, queued without bound, and served the oldest first, whose client had just gone.

An earlier build had refused any write that waited 5 s. That turned away 228 of 600 batches that came at once during a rejoin ([the bug](bug-rejoining-depot-refuses-a-burst-of-clients.md)), and the cure was to refuse nothing.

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

`go test ./e2e -run xxx -bench Overload -benchtime 1x`, on a busy machine whose speed varied by a quarter between the capacity's measurement and the load. The target is 80%, under 512 MiB.

| Edits in a request | Load | Answered in time over 30 s, of capacity | Peak MiB | Answered from 2 s after the load fell to half |
|--:|--:|--:|--:|--:|
| 50 | 2× | 70% | 238 | all |
| 50 | 10× | 84% | 240 | all |
| 10 | 2× | 109% | 291 | all |
| 1 | 2× | 75% | 401 | all |

To refuse a single edit costs a good part of making it, since both are mostly HTTP. So ten times a node's capacity in single edits is more than one core can even refuse.
