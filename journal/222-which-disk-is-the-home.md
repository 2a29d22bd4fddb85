# A zone names a disk, and not a depot

**Status:** in use. A home now [waits after every reboot](381-a-witness-outside-the-disk.md) by default.

**Summary:** a zone's record names a random *permit* that one disk keeps, and that a disk gives up if it may have forgotten anything. A move carries the last ten minutes' answers along. A whole machine that is put back cannot be told from a restart, so `--home-waits` is offered, and is off.

## The problem

A depot's name outlives its disk. An empty or old disk would find itself named as the home, and grant again what it had granted.

## Options

| Option | |
|---|---|
| A local list of open zones | A successor adds a zone on seeing a record that moves it there. Its restored disk would see the same record, and add it again |
| **A permit in the record** | The old home asks the successor for its permit first. One small file serves all zones. A move needs both in touch |
| Leases, with failover | A home that is cut off would have to stop granting |

To open a zone on a new disk, it is not enough to be current: the last grants may be at one depot that is away. So the node asks every member what it has, and refuses while any is silent, unless it is told to take over.

## Answers across a move

A request that the old home refused must not be granted by the new one.

| Option | |
|---|---|
| Ask the old home | The new one could not grant while it is cut off |
| Replicate a receipt with every write | Would outlast a lost disk too. But it adds about 40 random bytes to a write of 31, and a delete later, on every node. Estimated, and not built |
| **Hand the receipts over with the record** | Costs nothing until a move. Each key's hash ends in three bytes of its zone's, so the book needs no new format |

So a repeat after the *loss* of the home's disk is judged afresh, as at any node.

## A machine that is put back

Until a neighbour shows it its own later writes, it can grant twice. It then closes its zones, with an alarm. Waiting after every start prevents that, but a depot whose power fails during an outage could then not use its own cranes. That seems the commoner event, so waiting is an option.

## What the simulator found

About 4,000 histories of `lab/zonesim` were checked with Porcupine. Two failed once it worked at all.

- A zone was moved to a disk that was replaced before it took the zone up. Opening it afresh ignored the receipts that had been handed over, and a refused request was granted. Opening now files them.
- A renewal was refused after its zone had been opened afresh, which gives every document a new version. The model had allowed for that from the moment that a disk was replaced, and not from the opening. It now allows for it only when the term has really changed.

Take-overs and machines that are put back are not linearizable, so they are scripted stories there, and not random faults.
