# The scheduler's rules, each measured alone

**Status:** a record. No rule was deleted.

**Summary:** [entry 75](75-one-scheduler.md) had no figures for its rules one by one. We switched off nine of them in turn, hoping to delete some. Two halve the time of a long backlog, and two more shorten it by a sixth.
The other five gain little, or only in one case. The protocols did not get smaller.

## How we measured

All figures are simulated seconds on `leo` until the last node has everything, at `be330a1`. Neither TCP nor the processor is simulated. Each rule was switched off by a one-line edit that was not committed.

- **Long** is one depot with 20 runs of 500 kB, and **five** is five depots with ten runs of 400 kB each. Both are on 30 nodes, and are the mean of three seeds (`TestScaleShapes`).
- **Storm** is a third of 30 nodes returning under load, with one seed (`TestScaleBacklog`).
- **Many** is 100 runs of 70 kB on 150 nodes, which is the main job's shape. It is the mean of two seeds, from a test that was not kept.

| Without | Long | Five | Storm | Many |
|---|--:|--:|--:|--:|
| nothing | 11.3 | 14.9 | 22.5 | 5.5 |
| packing a backlog's next run before it is asked for | **26.7** | 17.6 | 22.5 | |
| a run's maker refusing to repeat a piece while others are unsent | **23.8** | 17.4 | 22.7 | |
| moving overdue requests | 13.7 | 15.4 | 22.4 | |
| only the part of that which asks a slow link to give a request back | 13.6 | 15.7 | 22.6 | |
| a short run passing a long one | 11.0 | 14.7 | 22.9 | |
| the rarest run first | 11.8 | 15.1 | 23.1 | 5.8 |
| the rarest piece first | 12.1 | 15.3 | 22.4 | 5.9 |
| finishing a run before beginning another | 9.9 | 13.5 | 22.2 | 5.7 |
| streaming on from a neighbour that had the same run | 11.3 | 14.7 | 21.1 | |

## What we made of it

- **A short run passing a long one** shows in none of these, and no test needed it. But without it a run of 100 kB waits for all of one of 10 MB. `TestARunOfAFewPiecesPassesALongOne` now fails without it.
- **Finishing a run first** costs a long backlog about a tenth. With many small runs, it brings the average run in at 3.1 s and not 3.5, so the processor can start on them sooner. That is the main job, so it stays.
- **The two rules of rarity** gain up to 7% here, and lost 4% on 40 runs of 250 kB. No test fails without them, or without the rule above.
- **Streaming on from the same neighbour** gained no time. It stays because it is also what keeps a fast writer from opening a new long gap during every scan, and a scripted test changes without it.
