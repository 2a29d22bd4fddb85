# A batch that only checks a version gets ever slower, if other batches add to a tally in that document

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took plain use at one depot. No release has it.

**Found by:** a model testing claims and counters on real nodes. The kind and rank are model-labelled.

## How it showed

One batch claims an order and adds to a tally, and another writes a report if the tally still has its version. In 1,000 rounds the node went from 1,034 KiB allocated in a round to 6,113, and needed 179 MiB.

## The cause

b316b73e, a regression. A condition that writes nothing must not move the version, so it left no edition, and no witness of the batches that it rested on. Each named them all again.

## The fix

Guards follow one another, so each [keeps its witness in its Claim](claims-get-ever-slower-beside-plain-removals-and-a-batches-tally.md), which also has the cost. A round now allocates 218 KiB at first and 147 at the end, and the process needs 50 MiB.

## The test

`TestClaimsOnAVersionNameABatchOfItsTallyOnlyOnce` in `internal/crdt`: without the fix, a round names 169 transactions after 40 rounds and 329 after 80.
