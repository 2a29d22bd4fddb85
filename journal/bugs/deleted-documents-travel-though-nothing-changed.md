# Documents that a depot created and deleted during an outage are still sent to every node

**Status:** open

**Rank:** 3, broken promise

**Exposed:** A depot that makes and deletes very many documents under random keys during an outage can take minutes to converge, though nothing is lost.

## How it showed

A depot with a 3 Mbit/s uplink made and deleted 1.44 million documents, and left one. That one reached the others 99 s after the link healed, and each of them received 31 MB.

## The cause

A run drops a deleted document's values, but keeps its key, its creation and its tombstone, for a receiver that had heard the creation. Nobody has, if the changes never left the depot.

## The fix

One was built, proved unsafe, and was not kept. The sift listed each incarnation that began and ended among the changes that had not left the depot, and every node dropped all of that incarnation's entries.
If an epoch had taken the creation without the sift, reads added an End. The small reproduction then passed, with under 0.1 MB received, and the document stayed deleted in each case that was tried, across restarts too.

But a depot cannot know that a change has not left it, since a copy of its disk may be started elsewhere. In a test, another depot got the creation in that way, and edited the document in a batch with a condition.
Such a batch must fall to the delete. It fell at the depot that had once held the End, and stood in part at the one that had dropped it. So two depots with the same changes gave different answers, which is worse than the delay.

What is left to try, and what each would leave:

- Give the sift to the replay of transactions, as a notice that stands for each End. That should mend the case above. It would not do for a document that had a deadline or a counter, whose entries bear on verdicts and on the quarantine in other ways.
- Sift during the outage too, after every so many deletes. A sift covers only its own writer's changes, so without this a restart leaves the whole backlog as it is. Each sift now resets every watch, which would have to stop.
- A document that was created with a condition, or under a key that had been deleted in the same epoch, is a transaction. Its record must reach every depot in any case, so no sift can leave it out.

Two other ways fail on paper. If a run simply left such incarnations out, a depot that held the creation would never get the delete.
If the returning depot made an epoch of its backlog, the others could not fold it, and all would fetch an hour's difference through its one uplink.

To avoid it, give short-lived documents keys that count upward. Those cost a twentieth as much.

## What it cost

Nothing yet.

## The test

The reproduction, which is expected to fail. Its small version counts bytes.
