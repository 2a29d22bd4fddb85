# Where superseded values are kept

**Status:** in use. [Entry 109](109-local-tables-on-a-bad-disk.md) amends it.

**Summary:** a value that loses to a later write is taken out of the swarm's documents, and kept in a list at the depot that wrote it. One other depot has a copy of that list.
Any node can reach either over the links between neighbours, so an operator need not know where a value is in order to see it or restore it.

## The problem

When every beaten value stayed in its document, a field that 600 depots wrote cost every depot 600 values. The merge now lets a depot withdraw its own beaten values, once it has listed them.
That list must then keep the first promise by itself: the values are acknowledged writes. They must show in a read at their own depot, survive the loss of any one disk, and be within an operator's reach from any node.

## The choices

None of the alternatives here was built. They were turned down by the arguments given.

**Where the second copy goes.** Replicating the list as one of the swarm's own documents needs no new code, but sends every value to every depot, which is the cost that withdrawing removes.
Giving it to a neighbour takes one hop, but most depots have only hubs as neighbours, so a few disks would hold everything. So the keeper is chosen from all depots that are in touch, by a hash of the two names.
Only its name is replicated, in one small write each time that it changes.

**How to reach a depot.** Most cannot be dialled. Flooding each request is simplest, but a list of a million values is thousands of pages, and each flood is about 5,000 frames in a swarm of 600.
So only an empty search is flooded, and its answer leaves a route that the requests then follow.

**How a new disk gets its list back.** Each copy has a random id, which the swarm records beside the keeper's name. A depot that finds an id of its own that it does not know fetches that copy.
A disk that is damaged, or put back from an older image, draws a new id and so takes the same path. The older image is noticed because the keeper has more than that disk remembers having sent.

**Reads.** Every read at a depot must look for its superseded values. A Bloom filter of their keys answers for most documents without touching the database.

**What a depot overwrote** is not recorded by that depot. Those values belong to others, so the node that is asked puts the question to every depot, 32 at a time. That is slow in a large swarm, but costs nothing until somebody asks.

## What failed

The first repair of a damaged list used goleveldb's own `RecoverFile`. The test that flips a bit in a table found that it writes tables which panic when they are read. The repair now copies what is readable into a new database.
goleveldb also does not sync its folder after it starts a new log, so each commit does that.

A value first had one id as a conflict and another in the list. The browser test lost that race at once: it listed a returning depot's losses, the depot withdrew them a moment later, and Restore got a 404.
The id now comes from the depot, the key, the field and the value, and is looked for in both places.

The list of documents with conflicts first left out those that had only superseded values, although a read of one showed them. The check from outside found the disagreement.
