# A grant in one round trip

**Status:** in use. The target is missed while the home fetches an epoch.

**Summary:** a home's answer carries its latest changes, so the asker shows the grant at once. A node that fetches an epoch dials a second connection for requests. A grant takes about 1.1 round trips, but 2 or more from a neighbour that is filling its uplink for the home's fetch.

## The problem

A forwarded write is answered once the asker shows it. The floor is one round trip of the path, and two syncs. The relay holds a change for up to 200 ms at each hop under load, and a node that is fetching takes none.

## Each change

The figures are medians on `leo`, in round trips of the path, from `lab/cmd/homebench`. Those before a change are single runs on a busy machine.

| Change | Before | After |
|---|---|---|
| The answer carries the spans that the asker lacks, up to 8 KiB | not measured | 1.07 to 1.15 through a hub |
| A node with over a second of fetching to go answers 202 at once, unless its client named a `wait` | 25, which is the 5 s wait | 1.58 |
| That node dials a bypass to each neighbour | 1.58, and 1.57 on `geo` | 1.10 to 1.14, and 1.02 |
| `ask` forgets a request once it is answered | 56,659 of 131,072 simulated requests answered, at 2,560 a second | 130,325 |
| `ask` queues a burst, where it dropped all past 256 | 130,325 | all |

The relay is told of carried spans only 10 s later, and only if it has not had them by then. Told at once, it would have a gap in what it passes on, and close that with a run.

A fetch shares the live connection with requests, so they waited behind its blocks and its lost packets. Moving fetches to connections of their own would have touched every return. A bypass is dialled only by a node that has to do with a zone.

## What is still missed

With the home fetching, a grant through a hub took 2.0 and 2.9 round trips before bypasses. That case was not timed again. The benchmark now asks from a neighbour which is itself a source of the fetch: 2.05, 2.10 and 3.82 on `leo`, the last on a machine that was short of cores, and 1.16 and 1.65 on `geo`.
The likely cause is the queue in that neighbour's full uplink, which no second connection avoids. That has not been traced. To empty the queue would slow every return.

At the home, p99 was 3, 9 and −1% over a plain write's with 10,000 pairs, and 2 and 16% with 3,000. One `geo` run stopped early, when a link that had just healed dropped again and a request got `home_unreachable`.
