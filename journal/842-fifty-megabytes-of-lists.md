# Fifty megabytes of lists

2027-01-10

**Status:** they are put off, and not cut. We worked out what they are, and did not measure it.

**Summary:** what [a node that stayed sent](790-shared-keys-and-claims-on-600-nodes.md) as lists and questions matches the spare copies of the stayers' dropped values. Those now wait up to two minutes for a return to end.

## What they are

| On that topic, for each node | By arithmetic |
|---|--:|
| [Spares](265-spare-copies.md): [2.9 million](260-both-sides-beaten-values.md) values of the stayers', which every depot had, at 17.6 bytes | 51 MB |
| Three more copies of the returners' lists, of 45 million values | 4 MB |
| Custodians' questions, and their searches | under 1 MB |

The first begin as each depot swaps, which is when the slowest are still fetching, and the returners are catching up. They have a sixteenth of a difference's weight on an uplink, but share its links' queues, and the core.

## The options

| Option | |
|---|---|
| Keep them on four disks only | It breaks the promise that such a value outlives any disks but one |
| Each depot makes its spares from its own old snapshot | No bytes, but it must look up millions of documents, on the core that is already the limit |
| Each fold keeps what it drops | Only four nodes fold a shard |
| Compress segments better | A new format for perhaps a third. Not tried |
| **Wait while the node or a neighbour is catching up** | Chosen |

A node puts off a new segment while its upkeep waits or a neighbour is rejoining, but for two minutes at most. Those are added to the ten that a withdrawal gives it, so each depot still has as long.
In a homecoming the values have left the documents already. Until their spares are in, they are on their list's four disks and their spool's four, as before, and **that now lasts up to two minutes longer.**

Upkeep also waits for as long as a homecoming is called. A node that stayed used to go on with merges and withdrawals beside it.

The cores were 93% busy for 76 s after that run's commit. Its profile put that down to live changes and to scans for neighbours' runs, so we do not expect this change to cure it.
