# 276. Serving partial leaves

Status: in use. An upstream makes each partial leaf's updates from its own view, refills one leaf at a time, and makes the conditional writes that the leaf cannot judge.

## Clocks

A leaf's clock means "every row of my keys, up to here", so news names only the writers that have such rows. Naming all 600 each second would cost about as much as the rows of a 1% share, and a leaf with an idle share would pay it too.
But `Tideline-After` may name a write to any key. So the leaf gives its position again while a client waits, and the first update after a position names every writer.

An update that proves empty is not announced, unless the leaf has heard nothing for some seconds.

## An upstream that lacks something

The usual way to lose an upstream is for it to die with its last writes, which it may have sent to the leaf and to no neighbour.

| Option | |
|---|---|
| Hand them back, as a leaf with every key does | The leaf has only some rows of each change |
| Keep them, beside the new upstream's rows | Two rival claims could both stand, each by its own upstream's word |
| Wait ten minutes, and then drop them | Most failovers would leave the leaf stale for ten minutes |
| **Wait 20 s, and then drop them** | Within the 60 s that convergence is promised in. They come back with their depot |

## Conditional writes

They are made by the upstream, under its writer. A leaf promises to keep what it acknowledges through any loss of its upstream, and it could not hand this write in. So it acknowledges only when two depots have it, which costs a round trip that overlaps the update.

Idempotency keys are each node's own. After a failover, a repeat at the new upstream would be a new write. So the leaf first notes, under the client's key, which depot it asks.
