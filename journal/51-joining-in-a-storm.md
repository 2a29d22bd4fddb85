# Joining in a storm, and two more seeds

**Status:** reversed in part. Letting an empty disk serve after 10 s let it deny committed writes, and [entry 55](55-who-may-answer-and-who-counts.md) restores the rule. The wait before fetching a candidate was [measured and kept](57-when-to-compact.md). The seed that still failed here was fixed by [entry 53](53-a-hole-in-a-writer.md).

**Summary:** a node with an empty disk could go on answering 503 for over a minute, if links were thin or epochs came quickly. We made a requested compaction wait for a neighbour that is behind, which was right.
We also let the node serve before it had fully caught up, which passed the check but loosened a rule of the contract, and was wrong.

**Background.** A node is *level* with a neighbour when it holds all the changes that the neighbour does. A *candidate* is a snapshot that has been proposed but not yet committed. A node that lacks some of its changes cannot fold it, and must fetch it.

2027-01-05

**The problem.** [The outside check](50-heavy-and-distant-returns.md) found two ways to keep an empty disk answering 503 for over a minute. The check was left as it was. A seed does not fix the interleaving, so each build played it many times, on a shared machine.

## Thin links and returning depots (seed 782022621)

| Build | Failed |
|---|---|
| before | 2 of 5 |
| A node that is taking in a backlog waits 30 s for it, before it fetches a candidate that holds it | 2 of 8 |
| … and an empty disk serves once it is level with most of its neighbours (not committed) | 2 of 12, and 3 of 12 with logging |
| **… once it has been level with any one that serves, and 10 s have passed** | 0 of 16 |

**The first was a wrong guess,** or not enough: the candidate did take the uplinks from the backlog, but these runs show no gain. We kept it, as the same bytes would otherwise cross twice at once.
The log of the second showed the real trouble. The node held a verified snapshot after 26 s. Three of its six neighbours had the backlog and three did not; by the time it had caught up, the swarm had moved to an epoch that it had to fetch, and then another.
All that time it had as good a view as its neighbours, who were serving, marked stale. Now it does too. **That loosened the rule that it serves only once it has caught up,** and we changed the documents to say so.
Serving as soon as there is a snapshot would be simpler, but at full size would show a view up to an hour old when ten more seconds would bring the rest.

## A long path and eager operators (seed 125160871)

The check kept asking for compactions, and got an epoch every three round trips, while the smallest fetch takes six. A compaction by the timer waited for a neighbour that was behind, but a requested one did not. Now a request does too, for 16 round trips: 20 s on `geo`, and under 2 on `leo`.
It had failed 4 times of 4, and then passed 6 of 6. (A first draft answered `no_quorum` while it waited. The unit tests caught that, and we stopped its six rounds unfinished.) A request made at a depot that is not the laggard's neighbour still does not wait.

## From the simulator

- **Seed 9009396 was our own regression.** [Unpacking in a job](45-first-things-first.md) dropped runs that passed its bound, and asked again. Each time cost a round trip, and a joining node never caught a busy writer. The loop now takes over from a job that is far behind.
- **Seed 9048875 was the check's fault.** A clone committed an epoch and was destroyed, and the three voters left had all restarted. They agreed with one another, and asked to be vouched for, as they should. The check demanded the lost epoch of them first.
  Now they must agree within 60 s and all ask, and then reach that very epoch. The change was reviewed separately.
- **Seed 9087493 still fails.** Damage to an overlay table, and then to the second copy of its own writes, took a running node's own unshared writes, and it raised the alarm. Its next change would leave a gap, so it refuses writes, and tells its clients that it must be restarted.
  It should take a new writer by itself. That touches the store, the relay and the vote, and is not built.

## The last checks

At `f74ded5`, after which only tests and documents changed. Of 100,000 histories from seed 9000000, all passed but the last two above. From outside, 38 rounds passed, with 520,651 writes, 275 cuts and 229 kills; two of them were the seeds above.
So did `tables`, `orphans`, and [twelve real power cuts](54-first-results-on-vms.md#real-power-cuts). All 17 planted bugs are caught.
