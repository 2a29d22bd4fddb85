# The return on 600 and 1,000 nodes

2027-01-10

**Status:** the question only. The runs are still to come.

## The question

This was written before the runs.

Since [the last run](790-shared-keys-and-claims-on-600-nodes.md), a homecoming joins its shards sooner and lets returning nodes vote, differences [leave out the tail](831-differences-that-use-the-tail.md), pins [no longer empty the relay's tail](850-pins-that-emptied-the-tail.md), and returning nodes [carry runs](852-carrying-runs.md) before their swap.
Those have run on at most 60 real nodes, which have few writers and even cores. One machine cannot show:

1. how long `freight` takes on 1,000 nodes, which have not run since `43885fbd` (70.4 s; the limit is 10, and the target 25);
2. how long `scatter`'s return now takes on 600, and which step holds it (186 s; the limit is 32, and the target 60);
3. whether all can fold the compaction that follows it, with 600 writing (187 s; the target is 60);
4. whether the audits are still clean.
