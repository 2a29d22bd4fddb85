# A compaction with all depots writing, and lent cores

2027-01-10

**Status:** in use.

**Summary:** the benchmark can now end with a compaction under the live writes of the whole swarm. And nodes share a machine's idle cores while hours are played.

## The problem

[The last run of `scatter`](653-600-nodes-again.md) took 17 minutes to reach its last compaction, and was stopped before the heal. Even a whole run would not have shown the case that collapsed at `507aa630`:
its one compaction under load has only the 400 depots that stayed, and the load stops 10 s after the return.

## `--compact-after`

| Option | Outcome |
|---|---|
| Live writes and a compaction before the outage | It adds an epoch and an hour to the swarm's age, so the return would not compare with earlier runs. And a run that is stopped before its heal has no audit |
| An outage of no depots | Every figure of the report assumes a heal |
| **After the return** | The return is as before, the swarm is in the state that collapsed, and a stop at any time still gives an audit |

## Lent cores

Nearly all of the set-up is nodes taking in and folding played writes, each on its one core. A machine of eight cores had three or four such nodes, and each step waited for the one whose core the hypervisor had taken most from.
So nodes may now use all of the machine until a load starts at its real rate. A test reads each thread's affinity at both times.

The writes and the epochs are the same. A node may have merged more of its overlay's tables by the heal, as one that had had real hours would.

We rejected leaving out the outage's earlier compactions, which would change the epoch in which each field last changed.

## A wrong count

A run that was stopped before its heal counted the requests that the stop cut off as refusals: 2,256 in that run. They no longer count, as they already did not after a heal.
