# Catching up comes first

2027-01-10

**Status:** **strain, and so putting off live changes, [lost on 600 nodes](961-where-a-stayers-core-went.md), and has been [deleted](1000-a-swarm-that-lags-everywhere.md).** Its gain was never established: every timing of it was disturbed. The cheaper intake of runs is in use, and measured. A write's slowest waits were not cut.

**Summary:** a node whose live changes take most of its one core now puts them off while its runs or its snapshot wait, and is no longer asked to pass them on. A node that has fallen far behind takes runs for a ninth of what they cost it.

## The problem

[On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) the last two of `freight` had their epoch at 17 s, and then computed for 50 s with idle links. We reckon that their runs needed 3 s of such a machine.
A job has a third of a thread's weight, and shares the core with the loop, the flush and the clients. Each run that it applies also starts a stream of all that has been written since. So the more it has done, the less of the core it gets.

One node with 37% of a core showed the shares. In 24 s its loop had 4.3 s, its clients 1.7, the flush 0.5, and the intake of runs 1.0, of the 1.5 that it needed.

    tideline-lab bench busy --workload freight --seed 850 --minute 2 --warm 12 --seconds 25 --measure node --backlogs 600 --withheld 0.6

## What changed

- **A node measures its load:** the share of the time that the loop spends on live changes, with whatever others take meanwhile. We reckon that at 0.4 for an ordinary depot in a return.
- **Over 0.6 it is strained.** Its price rises by up to a second, so its neighbours take other sources. That saves it the encoding, a quarter of its loop. It also packs no share of the crowd's runs.
- **On one core it then puts live changes off,** for a minute at the most, while a run has waited half a second, a rebuild waits for the processor, or it has the only copy of a backlog to pack. After a run has waited 2 s, a load of 0.45 is enough. Its subscribers are told at once.
- **Tables of runs count a quarter** toward the sixteen at which a busy node merges. Such merges had 0.6 s in one profile, beside 1.5 for the intake.
- **Runs of writers that are still in a memtable become a table too,** after a flush. They were spelt out and logged.

The bounds are reasoned from profiles, and were not tuned. Ordinary depots must stay below them, since changes that are put off are late.

## Measured

These are 35 s of `scatter`, a million changes of 600 writers, at a store that has those writers' earlier ones in its memtable.

| | Processor, s |
|---|--:|
| As live changes, without their decoding | 3.1 |
| As runs, before | 4.6, 4.5 |
| As runs, now | **0.56, 0.49** |
| To scan for them and pack them, at eight neighbours together | 7.0 |

So a node that had fallen behind used to pay more for each change than one that was level.

The command above ran on a machine that was shared, with two to seven times as many busy threads as cores. The made-up neighbours, which must pack the 600 runs, were short of processor too. Pairs ran side by side, except the first.

| | Before: had the backlogs, s | Its core, % | After | Its core, % |
|---|--:|--:|--:|--:|
| One after the other | not in 25 | 37 | 11.8 | **44** |
| With only the bound of 0.6, and one core for the neighbours | not in 25; not in 25; 23.8 | 29; 35; 39 | **not in 25; not in 25;** 21.4 | 40; 38; 41 |
| With both bounds, on the fullest machine | not in 25, twice | 30; 26 | **not in 25, twice** | 28; 23 |

The second row ended level with the live changes, so it had put off few. That is why the lower bound was added. In the third, the new build did put them off in both runs. **None of these shows the gain,** and the command should be run on a quiet machine.
The simulator's tests show only that the right nodes put changes off, that nobody waits for them, and that no source is left.

## The options that lost

| | |
|---|---|
| Raise the job's priority | [It gained nothing](740-a-node-that-is-short-of-processor.md), and only root can lower a thread's niceness again |
| Put off live changes at every node that is catching up | In a return that is all of them, and every write would be seen 15 s late |
| Drop the inbox once it is 20 s long, and ask for runs | Not built. By the first table it would bound a slow node's lag for 3% of each neighbour's core. It needs a request that refuses the tail, and the node could then not fold |
| A cheaper tick | Outside the relay it takes 2.8% of a core, in some twenty parts, of which the largest is 0.6 |

## Why a write waits

We traced one node for 8 s as it took 200 backlogs, on that shared machine. Its slowest write took 188 ms. All 400 writes together spent 1.7 s in syncs, and 0.24 s on the store's locks, half of that on the memtable's while the loop added a batch.
Nearly every step of a request that took over 15 ms fell in a collection. To stop the world took 21 and 24 ms while the intake ran, and 7 ms before. The runtime must wait for the job's thread, which is the last that the kernel runs.
That is an inference from three collections, and we changed nothing. On 600 nodes the machines' own syncs took up to 774 ms, so the guard of 50 cannot be judged there.
