# Claims on a version get ever slower, if batches add to a tally in the document and plain patches remove a field

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took plain use at one depot. No release has it.

**Found by:** a model testing claims and counters on real nodes. The kind and rank are model-labelled.

## How it showed

A client books a berth by its version, a batch that claims an order adds to the berth's tally, and a plain patch frees the berth. In 1,000 rounds the node went from 1,011 KiB allocated in a round to 6,045, and needed 182 MiB. After 3,000 it needed 520.

## The cause

b316b73e, a regression. A claim on a version falls with each undecided batch of the tally. It left a witness of them in its edition, and the next claim read only the latest edition. That was the plain removal's, which has none, so each claim named every batch since the epoch.

## The fix

A claim need not name a batch that a claim which it falls with has rested on. So the witness is also kept in the transaction's first Claim, where the next claim on that path finds it. The witness of a claim on the counter itself, or on every field, counts too.
A claim falls with just the transactions that it fell with before. A fold drops the witness, as it does any in a Claim.

On a real node a round now allocates 277 KiB at first and 161 at the end, and the process needs 50 MiB.

- An edition from a claim that writes nothing would move the version.
- Going back to an earlier edition would make the claim fall with that one's transaction, which it may not have followed.
- The first form of the fix trusted the witness for every field. But it has no exception for [a lost batch whose field did not show](claim-outlasts-a-batch-that-lost-stood-and-lost-again.md). So it now speaks only for counters, and only while the same ones show.

So a claim still names all again if the set of counters has changed since the claim that it follows, or if its paths have only been claimed as another claim's second or later path. It also names each undecided writer of a value that no edition speaks for.

## What it cost

About nine bytes in a claim for each depot with undecided batches in the tally, if there are over eight batches. With 600 writers, the values of a guard's entries came to 12,662 bytes, where they had been 7,257.

## The test

In `internal/crdt`, `TestClaimsOnAVersionNameABatchOfItsTallyOnlyOnce` counts what a round names: without the fix, 168 transactions after 40 rounds and 328 after 80.
`TestAClaimOnAVersionFallsWithEveryBookingThatItSaw` and `TestAGuardsWitnessSaysNothingOfACounterThatDidNotShow` check the verdicts.
