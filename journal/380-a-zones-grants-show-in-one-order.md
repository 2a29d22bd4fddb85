# A zone's grants show in one order

**Status:** in use.

**Summary:** after a restart or a move, each write to a zone is a transaction with no condition, which waits for the zone's earlier writes. So every node shows a state that the home had. No format changes. Until the next epoch, such a grant takes about twice the processor at its home, and 20 to 40 µs elsewhere.

## The problem

Each start is a new writer, and writers' changes travel apart. A grant says only what it changes. So a restarted home's grants overtook its backlog, and other depots showed a stock of -25 as final.
A simulated history that compares every scan with the states that the home had failed for 10 seeds of 15.

## Options

Only the last was built.

| Option | |
|---|---|
| Write the whole document each time | Mends one document, but not a scan, nor a counter |
| The relay holds a writer back until its predecessor has come | Holds the depot's other writes too. It must be built again for runs, hand-ins, homecomings, leaves and cuts, and an older release would not obey. A zone that moves there and back makes two runs need each other |
| A node refuses to read a zone that has a gap | For hours, if the home goes again. Every full scan would fail with it |
| A new term at each start | Changes every version, so no holder could renew after a restart |
| **A transaction that only waits** | The merge has had these since format 8, for batches. Folds, leaves, watchers, `Tideline-After` and `?copies=` already heed them, in the older releases too |

At its first write under a record, the home finds each writer's last change to the zone beyond the epoch (`store.Order`). Every write waits for those, and for whatever else an earlier write waited for, such as the creation of a copy.
So wherever one shows, all before it do. Once an epoch has those changes, grants are plain again.

## What failed

- A busy key then cost 2 to 3 ms a grant by its 2,000th, and rising. The store read the documents of a script whole, and each transaction has slots of its own. Grants now use the abridged form.
- At first the record by which a new home takes a zone up did not wait. It names the term, so a node could have changed to a term of which it had no grant yet.

## The cost

`go test ./lab/zonesim -run - -bench BusyKey -benchtime 16000x`, one run on a busy machine, with three depots. A grant names only the zone's own earlier writers, so the size of the swarm should not matter; it was not measured with 600.

| Grants of one key: plain, and waiting | At the home, µs | Apply, µs | Fold, µs | Bytes on a link |
|---|--:|--:|--:|--:|
| Patches | 61, 113 | 1.0, 7.7 | 0.03, 10 | 1.6, 7.4 |
| Increments | 62, 122 | 0.9, 9.2 | 0.05, 12 | 8.5, 11.3 |
| Takes and releases | 82, 141 | 4.7, 12 | 2.0, 26 | 6.1, 11.8 |

And after a restart, other nodes show the home's new grants only once its backlog has crossed, as far as the last grant in that. It was always so without a restart.
