# Shared keys and claims on 600 nodes

2027-01-10

**Status:** the question is written, and the runs are yet to be made.

## The question

Since [the last run](653-600-nodes-again.md), a remote change, a fold and a claim cost a node less, and a compaction no longer waits for its slowest folds. One machine can show each of those on one node, among made-up writers. It cannot show:

1. whether 600 real writers carry `scatter` through a compaction, with no request refused or unanswered, and with a clean audit;
2. how long `scatter`'s return takes now that the cores have room, and which step of the homecoming holds it (the limit is 32 s, and the target 60);
3. whether `contend` finishes at full size, which it never has (the targets are 20 s for `alone`, and 45 for `together`).
