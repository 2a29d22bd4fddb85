# In a large swarm, a depot that cannot find just what a homecoming dropped has its superseded list refused for many minutes

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes hundreds of depots, and one that logs `same=false` as it swaps to a homecoming's epoch. Pages of its list get 503 meanwhile. The values stay in the custodians' spools.

**Found by:** the audit of `scatter` on 600 nodes, where 14 lists were still refused over six minutes after the commit. The kind and rank are model-labelled.

## The cause

Each shard's custodian adds a segment to that list, and to do so it names itself a keeper. It then fetches the other custodians' segments, and asks every holder again whenever any segment is added or fetched. So the work grows with the square of the custodians.

The reproduction counts the copies. Among 12 depots a segment went to 4 disks, and among 30 to nearly 10, with 25 disks taking part. Both ended within 5 s, with the list whole. The large run had 123 shards.

Once another epoch has come, the refusal goes by the spools, and may last until all other depots' values in them are kept too. [Journal 1110](../1110-why-14-lists-were-refused.md) has that, and what is only inferred.

## What is left to try

A custodian could offer its segment without becoming a keeper. Or the depot could fetch its own values from the spools, check them by the tally, and give its word. Either redraws the histories.

## The test

`lab/bugs/testdata/list-of-a-depot-whose-tally-differs-is-refused-for-minutes` is expected to fail.
