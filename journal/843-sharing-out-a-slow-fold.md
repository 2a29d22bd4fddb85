# Sharing out a slow fold

2027-01-10

**Status:** in use once a swarm is in format 11. **It has run only in the simulator.** The gain at full size is arithmetic.

**Summary:** if a third of the voters need over 45 s more for an ordinary fold, the ballot's owner has the same value folded in shards as well. That gives the hash, and something to fetch, about 20 s after the ballot opens.

## The problem

[On 600 nodes](790-shared-keys-and-claims-on-600-nodes.md) a compaction of under five minutes of `scatter` took 91 s to its commit. A fold took 62 s at the median, and 449 nodes fetched in the end.
But [nobody can fetch](710-a-slow-fold-fetches.md) until two folds have ended, and an hour's take over 100 s. So no fetch could meet the target of 60 s.

## The options

| Option | |
|---|---|
| Always fold in shards | `freight` would pay for a difference that it now gets free |
| Choose by the overlay's size, or by the last fold | Equal numbers of changes take 8 s or 100, by how many writers share a key. And the load may have changed |
| Go by the owner's own fold | It may be the one slow machine |
| **Let all begin, and count those that say that theirs is slow** | Chosen. It costs the 5 s for which a fold runs before it is judged |

The call has no bundles, and names the value that is being folded. Its folders are those that spoke, since they are known to be able to fold that cut. The whole folds go on, and each node races its own against the fetch, as before.
So a call that fails costs little, and whichever gives a confirmed hash first is proposed. Returners ignore such a call, and their homecoming outbids it.

## Figures

Nine simulated depots whose folds take two minutes commit within 15 s. `TestHistoriesWithSlowFolds` plays the usual faults on such swarms; 25 histories shared out 31 folds.

On 600 nodes we expect 8 s for the ballot, 6 to judge and say so, 6 for the shards and the join, and 25 to 35 for the spread. That is a commit at 50 to 60 s. A starved node would still be far later.

## What it leaves

- **A fold in which any value lapses is not shared out.** An ordinary manifest does not name its plan, so a folder could not tell later whether its spool is wanted. The shard refuses, and the whole folds go on.
- Nor is one with very many claims, which every shard would have to judge.
- Depots that cannot be dialled fold no shard. Where only they are slow, the hubs' folds give the hash.
- On machines so slow that a `freight` fold takes over 50 s, it too is shared out, and moves its difference.
