# Beaten values go home

**Status:** in use since 2027-01-05. [Entry 112](112-two-faults-in-withdrawing.md) narrowed when a value is withdrawn, and [113](113-one-change-withdraws-a-backlog.md) built the third option.

**Summary:** when two depots write one field concurrently, the loser must stay listed somewhere, but need not be on every replica. A depot now copies its own beaten value to a local list, and then withdraws it
from the swarm with an ordinary removal. A depot that returns from an outage does so before it sends its backlog, so the values never cross a link. Each still costs a few bytes for its removal.

## The problem

Every beaten value used to travel to every depot and stay in every snapshot, until someone wrote that field again. When any depot edits any key, four documents in five ended a rejoin with conflicts,
and the backlog was mostly values that nobody would ever see. A prototype at full size, which was not kept, put that backlog at 221 MB, of which 43 MB still mattered.

## The options

**By the writer (chosen).** The merge is unchanged: a beaten value is a conflict until its own depot removes it. The depot lists it durably first, so nothing is ever dropped before it is listed,
and the values of a depot that is destroyed simply stay as conflicts. A run holds only net effects, so a value and its removal leave just the removal.

**By the merge rule.** The last writer wins, a fold drops the rest, and a returning depot leaves beaten values out of its backlog without a word. This sends the fewest bytes, and it is what that prototype measured.
We did not build it, because of two counterexamples:

1. Depot W's value `v` is beaten by `u`, so W leaves `v` out. Depot Y was cut off together with W, and has `v` already. Meanwhile someone deletes the document. Y now quarantines `v` as an edit that
   raced a delete, and the other replicas have never heard of it. Their quarantines differ, and so do their folds.
2. A fold drops `v` while W is away, and W is then destroyed. The value was shared, yet it is listed nowhere. Choosing another depot to list it does not help if that one is away too.

**One declaration for a whole backlog.** The returning depot writes a single change: "my values in this range are withdrawn, except these". That would remove the cost of each removal, and is safe against
the first counterexample. But every read and every prune would have to consult the declarations, as they do the verdicts on transactions. It is the next thing to try if the removals' bytes matter.

## When a value is withdrawn

- When an epoch holds a value that beats it. The winner is then certain to stay ahead of it, so two depots can never both withdraw in each other's favour.
- When four later values have arrived. This keeps a field that hundreds of depots write from carrying hundreds of values into the next snapshot. A node looks again at the contested documents
  that it has written after 10 s, which is well over the time that rivals take to arrive. Neither number has been tuned.

Rivals that are provisional claims do not count, since they may yet fall and uncover the value.
