# A homecoming's fold drops beaten values

**Status:** in use in a homecoming's epoch. [Entry 260](260-both-sides-beaten-values.md) adds the other depots' values, and a digest.

**Summary:** the fold leaves out those of a backlog's values that their depot could have withdrawn. They travel as [lapsed values](140-lapsed-values.md) do, so four disks have them before the hash is proposed.
Their own depot lists them before it adopts the epoch. On `scatter` the difference from the parent comes to 62 MB at full size. The aim was 40, which needs the other depots' beaten values dropped too.

## The problem
A returning depot's sift keeps its beaten values at home, but it needs the newest snapshot first, and it cannot see the other backlogs. In a homecoming there is no sift.
An earlier spike, with 600 depots on `scatter`, found 36 million beaten values in the backlogs, and that they added about 200 MB to the epoch's difference.

## The options

| Question | Chosen | Why not the other |
|---|---|---|
| Which folds drop? | Those whose plan names backlogs | In every fold, each depot that fetched an epoch would have to compare two whole snapshots before it swapped |
| Whose values? | Only the backlogs' | A depot finds its dropped values as those that the new snapshot lacks. That cannot tell a beaten value from an overwritten one, unless it has never left the depot. And other depots' values are mostly in the parent, not in an overlay |
| How does a depot get its values? | From its own overlay | Fetching them from 64 shards needs those folders to be alive, and 64 more links |
| When does a spool go? | When each depot has written that its list is copied | Asking would be 64 × 200 searches of the swarm. Standing in for all would make 12,800 segments |
| Four disks | Five folders to a shard, of which four must finish | With three, each shard's spool would have to be sent to a fourth before the ballot went on. Five doubles what folders pass on to one another |

A depot says that it has listed everything only if it adopts that very epoch, with all of its backlog on its disk. Otherwise it lists what it can, and a custodian adds the rest after 30 minutes. A list is a union, so that is safe.
Nothing is dropped of a document in which the same backlog has a transaction, since the depot has no verdicts by which to tell what that replaced.

Sifts and paced withdrawals stay. They serve every return that has no homecoming, and the values that a backlog has beaten.

## Results
The rig, on `scatter` with 600 writers at a fiftieth of full size (seed 11, one hour old, six minutes of tail), with its last fold run both ways. One run each, on a busy machine, multiplied by 50.
The rig's backlogs have been sifted already, so the first row flatters: it is what a homecoming would cost if every depot first fetched the parent.

| | From the parent | From a returner's epoch | To fold all shards, with no spool |
|---|--:|--:|--:|
| sifted, nothing dropped | 83 MB | 125 MB | 77 s |
| dropped | 62 MB | 104 MB | 96 s |

## What the simulator found
- A shard's folders first ranked themselves above other custodians. One that restarted forgot that, and two then each waited an hour for the other. Now all go by one ranking, and folders are only asked first.
- Three histories had a dropped value on no disk. In the one that we traced, a write that had seen it had removed it since the cut, so its depot rightly did not list it. The check now lets go of such values, and all three pass.
- **A loss.** The fold dropped a value that an object had beaten. Its depot looked for a rival only in the same field, listed nothing, and said that it had listed all. Now a field's latest value always stays.
  400 histories had dropped only 29 values and missed this. It showed once depots that are apart were made to patch the same documents.
