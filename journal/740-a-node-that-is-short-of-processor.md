# A node that is short of processor

**Status:** in use. It has not been run on 600 nodes.

**Summary:** a node with less processor than the live load needs left that load in its sockets, and every offer and block of a backlog waited behind it. That was so at `507aa630` too.
Live changes now wait in an inbox, and other frames pass them. One real node under such a load gets 200 backlogs in 10 to 20 s, where it had not got them in 50. A node with time to spare gains nothing.

## The problem

[On 600 nodes](653-600-nodes-again.md) the last took 148 s. We had said that it had 60% of a core, of which the live load took 38. **That was wrong.**
Its timeline shows it using 54% of a core before the heal, with 73% withheld; the two overlap. It was already 2 to 5 s behind, and so had nothing to spare.
It got 11 MB in the first 25 s, and then less than the live load for a minute, while its lag grew by a second in each second.

## Showing it on one machine

`bench busy` now has its made-up neighbours offer backlogs, and can stop the node for a share of every 20 ms:

    tideline-lab bench busy --workload freight --seed 740 --minute 4 --warm 10 --seconds 50 --measure node --backlogs 200 --withheld 0.66

The live load then took about 33% of a core. With 1.08 million documents, `e5d8ad3b` had the backlogs after 3.8 s if half of the core was withheld, after 6.3 s at 64%, and never at 70%. So it is a cliff, at the point where the loop is always busy.

Our first guess was that the job which takes in runs, at its lower priority, got no processor. The profile showed that it had not been started: no run had arrived. There were three causes.

1. **A round trip took as long as the node was behind,** since a link's frames are read in order. Each run needs several, and a link's window had shrunk to two blocks.
2. **It took its own delay for its sources'.** It left them 1,700 times in a minute, and the new ones sent 1.5 MB that it had already.
3. **The loop took 16 events for each tick.** On a full core another tick is always due. We found this only when the first two had been mended, and nothing had changed.

## The options

| Option | For and against |
|---|---|
| Senders stop while a neighbour's echo is late | The queues would be short. But a neighbour on protocol 11 would not do it, and all sources would look stalled. Not built |
| Runs on links of their own | A depot behind NAT would need twice the connections, and clocks would still wait. Not built |
| Drop the subscriptions, and take runs later | Each neighbour would scan its store for the slow node. Not built |
| **Read every frame at once, and keep live ones undecoded** | Chosen. It is the receiver's own affair, and 16 MiB hold a minute and a half |
| Raise the unpacking job's priority meanwhile | Built and removed: see the last row below |

A source is not left while it has batches in the inbox and says that it has the changes. A batch remembers whether its sender was on the node's epoch when it came, since word of a swap may pass it.
One simulated depot in four takes only one batch in a tick, so that frames pass one another there too.

## Measured

These are 3 million documents, on a machine that was shared and heavily loaded. The node's share of its core varied, so each row gives it. Pairs ran side by side.

| Withheld | Build | Core, % | Had the backlogs, s | Live changes late at the end, s | Sources left |
|---|---|--:|--:|--:|--:|
| 66%, from the start | `507aa630` | 34.8 | never | 22 | 1,694 |
| | with the inbox | 34.7 | 16.8 | 35 | 129 |
| 66% | `e5d8ad3b` | 31.7, 30.5 | never, never | 14, 15 | 369 |
| | with the inbox | 25.5, 28.1, 30.9 | 13.4, 14.7, 10.2 | 31, 20, 19 | 0 |

**Live changes end later than before.** The node has also taken in the backlogs, and in two runs it had less of its core. It is beyond its capacity in all of these.

[Live changes then got cheaper](702-what-a-remote-change-costs.md), which moved the cliff. These take one part at a time out of that build:

| Withheld | Build | Core, % | Had the backlogs, s | Late, s | Sources left | A write's slowest 1%, ms |
|---|---|--:|--:|--:|--:|--:|
| 72% | all, with the raised priority | 30.2 | 8.5 | 0.2 | 97 | 293 |
| | no inbox | 23.3 | 23.8 | 11.7 | 4,481 | 982 |
| 78% | all, with the raised priority | 20.1 | 13.9 | 4.1 | 0 | 1,537 |
| | no inbox | 20.3 | never | 3.0 | 1,189 | 641 |
| | 16 events for each tick | 18.4 | 18.9 | 11.2 | | 1,553 |
| | **no raised priority: as it is now** | 22.7 | 14.0 | 1.2 | | 656 |

Looking at its gaps five times a second took 0.8 s of such a node's 5.7 on the loop. It now rests fifty times as long as a look took, up to a second, and spent 0.15 to 0.3 s.
A swamped node also unpacks while it packs its own run. We did not measure that.

With 18 nodes on a quiet machine, whose links are the limit, `freight` took 26.4, 23.4 and 22.3 s at `e5d8ad3b`, and 25.2, 23.2 and 23.7 at `cb4e8a66`.
On four overloaded cores it took 36.4 and 32.1 s, against 30.7 and 29.6 at `507aa630`. We have not explained those two.

## Upkeep

The scrub, merges, purges, withdrawals and the census each had their own test of when to wait, and the search for raced puts had none. A chore is now marked as upkeep, and one rule in `replica/upkeep.go` holds them all:
while the node catches up or folds, and for a minute after several neighbours have returned, but never for over ten minutes.

By the profiles from 600 nodes, that takes up to 1.4 s out of a stayer's first 20, and up to 1.8 s out of a returner's. We have not measured it since.

| What does not wait | Why |
|---|---|
| The search for raced puts, at a node that has put since it started or has such a put beyond the cut | A restart could lose values. Any other node can now [lose them for longer](bugs/put-that-races-a-delete-is-not-always-completed.md), if it restarts twice |
| A merge, once there are over 16 tables | Each slows reads |
| The search for dropped values | The swap waits for it |
| Copies of lists | They already wait while a node rejoins, and some hold the only second copy of a value |
