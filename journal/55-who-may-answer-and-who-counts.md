# Who may answer, and who counts

2027-01-05

**Status:** in use. It reverses the loosened rule of [entry 51](51-joining-in-a-storm.md).

**Summary:** a node with an empty disk could answer "not found" for a write that its own depot had made and an epoch held. It now waits for a neighbour that has heard from a
majority since the node started, and it counts toward no majority meanwhile. The same work made a removed depot refuse writes, and made every node explain a stalled compaction.

## The empty disk

Take five depots. One, the laggard, is cut off. Another writes a key, an epoch is committed, and then that depot's disk is replaced. The new disk can reach only the laggard.
It fetched the laggard's epoch, was level with it at once, and answered 404 for the key. The laggard had not yet noticed its own cut, so the first answers were not even marked stale.

The node needs evidence that it has missed nothing. We weighed three kinds.

| Evidence | Verdict |
|---|---|
| The neighbour is in touch with a majority | No. That is a lease, and it outlasts a cut by some seconds |
| The node floods a random number, and a majority of voters sign it | Exact, but every joining node costs the whole swarm a flood. Not built |
| **The neighbour's latest proof of a majority is made only of signatures younger than the node** | Chosen. The proof already travels with the heartbeats, and needed only the age of its oldest signature. Each hop is charged a whole round trip, so the age is never too low |

The empty disk must not sign, either. With two laggards it would be the third of five, and the three would assure one another that all was well.

That has a cost which we did not see at first. A founder and two newcomers are three members, of whom only one counts, so nobody would ever join. So a newcomer now lists itself as `joining`,
and is neither counted in the total nor made a voter until it has caught up. A swarm of two voters cannot replace a disk unaided, and needs `--join-without-majority`.

### Wrong guesses

- **"Level with what the neighbour held when they met" is not enough by itself.** Two empty disks meet while both hold nothing. When the first has caught up, it is a suitable
  neighbour, and the second is level with the nothing that it held at their meeting. An existing test caught this. The node now *asks* a neighbour what it holds, once that neighbour is suitable.
- **The node need not be on the newest epoch itself.** We first required that at the moment of admission. In a simulated star on geostationary links, epochs then overtook one newcomer for a whole minute.
  It is enough that the neighbour was on the newest epoch when it was asked: all that the depot wrote on its old disk is older than that.
- **We removed a wait of 200 ms as needless.** Without it, a compaction asked for the moment that a node was current sometimes left it out of the voters. It is back.

### Checks

The simulator has a new fault, which wipes a disk and strands it with laggards. Its judge works out from the history alone which epoch every majority must have known of.
Taking any neighbour's word was caught by the 90th history, and counting the empty disk by the 144th.

The two seeds of entry 51 were each played three times at `afc515a`, on a busy machine. The long path passed all three. The thin links failed once, before the rule came into play: the node
took the whole minute to fetch its first snapshot, having started it three times as new epochs came.

## A removed depot

A depot that was removed while it was away went on acknowledging writes that no other depot would ever take. Now the first peer that turns it away says why, and it refuses writes from then on.
It records the removal in its own copy of the roster, so a restart does not forget it. A revoked certificate is a different case: that depot will be back, so it goes on taking writes.

For the writes that it took before it knew, we considered an export, and a way to undo a removal. An export would lose what each write had seen, and count increments twice. Undoing a removal would let a stolen depot
back in by mistake. Neither is needed: changes belong to writers and not to depots, so the same data folder, started under a new name, rejoins like any other.

## A stalled compaction

Only one cause of a stall used to raise an alarm. But every node hears the same votes, so each can name the voters that did not answer and the cure. A swarm that is split evenly opens no ballot at all,
so an epoch that is two minutes overdue is a stall too. Our first version waited for the vote to go idle before it spoke. The simulator found that requests which keep coming never let it, so it now goes by the time without a quorum.

## Writes that exist nowhere else

The count of unshared writes covered only the present start of the node, and said 2 where there were 1,000. It now covers every writer of the disk. We do not store what neighbours have confirmed,
so after a restart the count includes all of the depot's writes since the last epoch, until it meets a neighbour. An operator decides by this number whether a disk may be wiped, so too high is the safe error.
