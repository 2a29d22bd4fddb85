# A run that explains itself, and ends when told

2027-01-10

**Status:** built, and run on up to 60 nodes. **The aim of reaching `scatter`'s heal in 8 minutes at full size is missed:** we expect 15 to 21, where it was 23. That is an estimate.

**Summary:** [the first table](650-where-the-time-goes.md) took a second sampler and a script over 600 logs, and `scatter` ended with no audit and no floor because one node never caught up. The benchmark now prints the table, and audits the nodes that answer. We found little to take out of the way to the heal that leaves the same state.

## The table

Phases come from the stages in a node's status, and not from its log, so a new stage needs no change here. Linux counts a process's waits for the disk only if that is switched on for the whole machine, so we look at its threads ten times a second.

This is one run on a 32-core VM, where 60 nodes shared 24 cores. The audit was clean. The benchmark of `336fe3c2` gave 22.5 s with the same seed, on nearly the same node.

    tideline-lab bench rejoin --workload freight --scale 0.1 --depots 60 --seed 65001

| | Returned | Stayed |
|---|---|---|
| a newer epoch: half, 90%, last | 7.3, 7.9, 9.5 | |
| everything, for a limit of 9.9 s | 22.7, 22.9, 23.3 | 22.7, 22.9, 23.2 |
| computing; sending; on disk; waiting | 28%; 78%; 3%; 39% | 25%; 88%; 4%; 28% |
| the longest waits | 12% for the epoch, while searching; 10% for its core | 15% for others' writes; 8% for its core |

A read took 0.9 ms, and 19 at the slowest 1%. A write took 3.6 and 32.

That run showed a wrong rule. It put the last node down to more work, since its uplink was 94% full, though its processor time was the median's. But a node's own sending does not make it late. That now counts as waiting for others, unless it is this depot's writes that came last.
A busy machine showed another. A node counted as waiting for its core whenever others filled that, even if it had nothing to run, so the 10% and 8% above are too high. Its threads must now have been in the queue.

## Auditing those that answer

| Option | Why not |
|---|---|
| Treat a node that is behind as a lost machine | One loss gives up doubled increments and every traced field. Here the depot's clients are alive, and know what they wrote |
| Audit every node that answers | One that lacks another's writes would be blamed for losing them |
| **Call the roll, and leave out nodes until the rest show one another's last marks** | Chosen. A node that is only behind, as the last of `scatter` was, then costs its own documents and lists, and nothing else |

A run with such a node is still unsound. Two depots now read what is the same on every node, so that one may run out of time.

## The way to the heal

| Change | Its own gain |
|---|---|
| The import is made on one machine, before the others are paid for | 155 s of 960 cores, once. It uses one core, and makes 1.2 GB, which is too much to send with the programs |
| Lone depots finish an hour while the others compact | On 24 nodes: 70.8 to 70.6 s, and 74.4 to 68.2. At full size it hides two compactions behind hours of 110 s, which we reckon at 110 s |
| A deadline, and a signal to stop | The last run went on for 445 s after 90% had converged |

The second leaves the same state, since no write moves within its hour and the two sides are out of touch. These are two pairs of runs with one program, on a quiet machine.

    tideline-lab bench rejoin --workload scatter --scale 0.04 --link-scale 1 --depots 24 --condense --moment 0.5 --margin 4s

| Seeds 65002; 65003 | Before | After |
|---|--:|--:|
| documents with conflicts | 113,366; 113,442 | 113,366; 113,441 |
| traced values that were beaten | 12,697; 13,236 | 12,723; 13,239 |
| differences sent by a node that stayed, kB | 1,221; 1,195 | 1,171; 1,243 |
| runs, likewise | 5,923; 5,917 | 6,033; 5,996 |
| seconds to converge | 6.8; 6.5 | 6.6; 6.5 |

### What we did not do

- **Lend the lone depots more cores.** We had guessed that a played write is dear because it reads a cold document from 3 million. But on a fresh epoch of that size 40,000 took 2.6 s of processor, so an hour's 80,000 would take 5 s, where the slowest machine took 110.
  We suppose that the rest is the half hour of 600 writers in their overlays. And nine tenths of a request's time is in the commit, which runs one at a time.
- **Sort a lone depot's writes by key.** Its backlog would compress better.
- **Stop the load during the last fold,** which would save most of 370 s. But those were nearly the only live writes of the epoch, and so the only thing that made busy documents grow. The run would have hidden its main finding.
- **Give the last hour's counters one writer, or drop the stretch before the cut.** [Journal 293](293-reaching-the-heal.md) has the reasons.
- **Leave out the slowest machines.** Every step waits for one that is up to 2.7 times as slow as the median. But it also sets the tail that we want to see.

### What stands in the way

Each node that stays must take in, by our count, some 50 million rows on one core, and fold them three or four times. The rest is founding the swarm, about 110 s, and the compaction under load, which is as long as the node makes it. A faster node shortens all of these, and the benchmark cannot without changing what the heal starts from.

A quicker compaction has a catch: it leaves fewer live seconds in the epoch, and so smaller busy documents. The report now gives those seconds. No run of this benchmark has yet met documents that were busy for half an hour.
