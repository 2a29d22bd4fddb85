# A return with a large backlog of conditional writes can take over 60 s, since every node must judge each

**Status:** open

**Rank:** 2, broken promise

**Exposed:** Swarms with one core for each depot can miss the 60 s to converge if about 300,000 conditional writes that are not spent return at once with no homecoming, as when fewer than 16 depots bring them, though nothing is lost.

**Found by:** the rejoin benchmark, on the workload `contend` at a tenth of full size.

## How it showed

    tideline-lab bench rejoin --workload contend --outage stopped --seed 7 --age 2 --margin 4s --moment 0.5 --patience 3m --cpus <six cores>

Each is one run, and no audit found a wrong answer. The first had a quiet machine. The others had a busy one, so some of each difference is the machine's.

| Build | Seconds to converge | A returning depot's processor, s | Seconds from the start to the heal |
|---|--:|--:|--:|
| `63debed` | 52 | not kept | under 250 |
| `7d549c67` | **75.3** | 42.4 | 487 |
| `7d549c67` and later fixes, up to the one below | 58.3 | 36.6 | 560 |

At full size it was [missed by far](../104-a-backlog-of-claims.md) even before judging became dearer.

## The cause

Nothing hangs, and judging is not quadratic here: with four times the history, the verdicts worked out for each returning claim went from 1.5–1.7 to 1.5–2.3. But each costs about 15 times what it did at `63debed`.
The replay now lives in a map that can spill to disk, and has more rules to check. In the run of 75 s both nodes that were profiled spent 23 s of their cores on judging the backlogs. A returning depot first took over 8 s between fetching the epoch and swapping, which is when it judges its own.
About three quarters of the judging is lookups and writes in that map.

The played hours are slow for a second reason. Each booking scans its keys first, and [a scan takes each document whole](busy-document-must-fit-in-memory-after-a-restart.md), with all its undecided and lost claims.

## The fix

A depot that was alone now [sends few claims](../206-spent-claims-stay-home.md), and in a homecoming only [a shard's folders judge](../256-verdicts-by-groups.md). Otherwise every node still judges each.
On one busy core, a claim that came late among 190,000 others cost about 165 µs, so 115,000 took 19 s and [a million](../294-claims-sent-into-dead-links.md) 158. With [the flat judge](../730-the-flat-judge.md) it costs about 50.
One piece of waste has gone: the loop judged a long run up to its limit, for a second or more, and then threw that away for a job to do again. It now counts the run's claims first.
That saves about 2 s at a returning depot, so it does not explain the step from 75 s to 58.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/backlog-of-claims-takes-over-60-s-to-converge`. At full size it is the command above, and may pass on fast cores.
Its small version counts the statements that judge one claim, which have fallen from about 20,000 to 6,600, and asks for 10,000. So that passes, and the bug is open only until the full size has been run again.
`TestTheLoopDoesNotBeginAJudgementThatItCannotEnd` in `internal/storage/store` is for the waste.
