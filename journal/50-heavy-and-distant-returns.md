# Heavy and distant returns, seen from outside

**Status:** a record of checks on the first design. What it found was dealt with in [entry 51](51-joining-in-a-storm.md), and then again in [entry 55](55-who-may-answer-and-who-counts.md).

**Summary:** we ran the black-box check with backlogs of megabytes and with geostationary delay. No promise was broken in 162 rounds.
But two seeds kept a node with an empty disk from joining for over a minute, and one metric proved to overstate. The entry ends with the promises that the check still could not see.

**Background.** In a *convoy*, a group of depots returns together from an outage. In a *glimpse*, a depot is let in briefly, and cut off again ([entry 41](41-returns-seen-from-outside.md)). A *candidate* is a snapshot that has been proposed but not yet committed.
In the table of rounds, "Store" is the commit under test.

2027-01-05. All runs were on fourteen cores of one shared machine, with a load average of up to 84.

## The problem

The way that a backlog is taken in, passed on and fetched over long paths had changed since [the last check](41-returns-seen-from-outside.md). So the promises were listed again, from the documents alone,
and we used the nodes' metrics to see whether the check's stories reach the changed code.

| Round | Bytes of live sync that a return brought to a depot that stayed | Its longest fold |
|---|--:|--:|
| `--story convoy` | about 0.3 MB, for 15,000 to 35,000 changes | 0.05 s |
| with `--heavy 16` | 2.7 to 5 MB | 0.08 s |
| with `--heavy 64` | 6 to 9 MB | 0.3 s |
| with `--heavy 256` | 14 to 25 MB | 0.4 s |

Each row is from one or two rounds, sampled twice a second. So the old backlogs were large enough to be sent in many chunks, but small beside a node's buffers. `--heavy` and `--serve` are new; no round had set `--uplink`.
A story also waits twelve round trips longer before it cuts or kills a returning depot, so that on a long path the fault can still fall in mid-backlog. That changed before any round had failed. No check changed.

## What it found

No round broke any of the twenty checks of the record. Two seeds left **an empty disk still joining after 60 s.** That limit is the check's, and no promise, as writes and compactions go on. Neither flaw is new, and [the next entry](51-joining-in-a-storm.md) mends both.

| `--story glimpse` with | What was seen | Played again on the new build | On `f368d61` |
|---|---|---|---|
| `--seconds 90 --nodes 7 --pause 50ms --seed 782022621` | Uplinks of 44 kB/s. Two returning depots proposed an epoch that held their backlogs. The four that had stayed each fetched that candidate, for 32 to 36 s, while the backlog that would have let them fold it crept along. The joiner had the newest epoch after 31 s, and then waited for the backlog. That the one starves the other is a guess | 1 of 4 failed | 2 of 4 failed |
| `--seconds 120 --round-trip 1260ms --pause 50ms --seed 125160871` | An epoch came every 3.8 s, and a small fetch took 6.9 s, mostly of searching. It was [overtaken](44-a-fetch-that-is-overtaken.md) two to four times, ended on an epoch that was already old, and began again. The node was never level while the load ran | 3 of 3 failed | 3 of 3 failed |

**`tideline_changes_applied_total` overstates.** On a node that never restarted it exceeded the sum of that node's clock in 10 of 39 rounds, at worst by a third (seed 182209015, a convoy of seven). Counters in documents were exact.

## Every round

| Store | Rounds | Acknowledged writes | Cuts | Kills | Kills in mid-rejoin | Failed |
|---|--:|--:|--:|--:|--:|--:|
| `77d1418` | 49 | 771,775 | 354 | 285 | 52 | **2** |
| `d9688d2` | 113 | 1,599,715 | 784 | 690 | 99 | **4** |
| `f368d61`, for comparison | 7 | 96,270 | 28 | 3 | 0 | **5** |

A batch counts as one write. The rows include the seeds played again, and all the failures are of those two. `tables` and `orphans` passed once on the first build and three times on the second; `go test ./internal/blackbox` passed on the first.

## Promised, and still not seen from outside

[The check's own list](330-one-check-from-outside.md) had left these out. It has them now.

- Convergence within 60 s on thin links: a story lifts their limit before the audit. Only a glimpse's lull is judged on them.
- Lost packets, partitions that are one-way or partial, and more than seven nodes.
- An `Idempotency-Key` for all of its ten minutes.
- Compaction by the timer or by a large overlay, and `--no-vote`.
- Upgrades: refusing an earlier build's links and log.
- A watch's bounds, and its comment after five quiet seconds.
- Every metric but one; the refusal of half a surrogate pair; an entry's ID beginning with `q`.

Nor does anything seen from outside prove that a flush was put off, or a run passed on before it was whole. The rounds only give both the occasion.
