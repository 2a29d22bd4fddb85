# The merge, told whole

**Status:** in use since 2027-01-05. It replaces the merge of entries [2](02-merge.md), [21](21-holding-back.md), [26](26-orphans.md), [31](31-corners.md),
[35](35-giving-up-on-evidence.md), [36](36-a-pool-of-one.md) and [43](43-concurrent-discards.md). The old one is at commit `d43f095`.
[Entry 67](67-a-long-tail-of-wrong-answers.md) corrects it in many small ways, and [entry 76](76-what-a-claim-costs.md) makes claims cheaper. [Entry 67](67-a-long-tail-of-wrong-answers.md) corrects parts of this one.

**Summary:** the *merge* is the set of rules that turns the changes a replica holds into documents. The first merge lost claims when depots competed for keys, and its cost grew
with the number of writers. The new one stores every change when it arrives and derives what shows. Plain edits merge as a CRDT. A write with a condition is a small transaction, judged by
replaying all such writes in one agreed order. A counter becomes one number. A beaten value is moved to its own depot's list ([entry 66](66-beaten-values-go-home.md)).
It gives the right answers, but it is not smaller than the old one, as we had hoped that it would be.

## The problem

The first merge was right while each depot kept to its own keys. These faults were each shown on real nodes:

| What happened | Why |
|---|---|
| A claim that lost was never quarantined | The *gate*, which held a change back until its causes arrived, gave up after 20 s. A later claim then named changes that it had not really seen |
| A final claim was undone by a stale conditional delete or put | Only creations and patches were claims. A delete always ended its document |
| Half of a conditional batch stood | Each document judged its own part |
| An unrelated write took 38 s to show | The gate held back a writer's whole stream |
| The 5,000th conditional update of a document was many times slower than the first | Each left entries that only a compaction could remove |
| Two depots saved a document with different edits, and one edit was hidden | A put wrote every field |
| One write with a clock ten years ahead decided that field's races for ever | Each later write's timestamp was pushed past it |

Under these lay three causes: order was enforced by stopping streams, which needs timers to escape; a claim's fate was decided inside one document; and only a compaction freed anything.

## The design

**Plain edits.** A document is a list of *entries*, each one writer's latest word on one field. A value names the values that it replaces, and of those that nobody has replaced, the latest shows.
Every entry names its *incarnation*, the creation of the document that it belongs to. If that creation has not arrived, the entry is not shown. If it was deleted, the entry is quarantined.
So no gate is needed for a single edit.

**Transactions.** A write with a condition writes *guarded* entries, which count only while it stands, and one *record* that says which claims it follows on each key. Say depots A and B, out of touch, each
book crane 7 and a slot of their own:

    replay order   the snapshot, then A's batch (10:00), then B's batch (10:02)
    A's turn       nobody holds crane/7 or slot/a        -> it stands
    B's turn       A holds crane/7, and B had not seen A -> it falls, slot/b included

Every replica plays the same order, so the verdicts agree. A fold plays the transactions within its cut and makes those verdicts final; whatever comes later is played after them, and so cannot undo them.
Each key keeps its transactions in order, so an arrival replays only those that it can affect.

Two other kinds of write use the same machinery. A retry of a quarantine entry is a claim on that entry, so it takes effect once. And a plain batch or re-creation that builds on another writer's
uncommitted creation or delete is a transaction with no condition: it cannot fall, but it waits whole. Those were the cases that the gate was built for.

**Counters.** A writer keeps a running total for each counter, and closes all of them with one change when it hears a ballot. The fold adds closed totals into one sum. A set records the sum and the
open totals that it saw, so "the latest set, plus the increments that it had not seen" is a subtraction.

**Clocks.** A timestamp is the writer's clock and is never pushed forward. A write replaces what it saw by naming it, whatever the times. A fold pulls timestamps that are over a minute past the epoch's
[agreed time](56-an-agreed-time.md) back to it, in their order.

**Cleaning up alone.** Consecutive claims by one writer on the same fields extend one transaction and write over its entries, unless the document has a deadline. A node's cache of busy documents drops removed fields and deleted incarnations
as soon as nothing can refer to them. Neither needs an epoch.

## The options

Only the chosen design was built. The others were judged by counterexample, and that is weaker evidence than a measurement.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a batch judged? | In one replay for the whole node, held in memory | *In each document, following references to the others.* With batches over shared keys, every document soon refers to every other, so each read would need the whole history or a cache, which is the replay again |
| Where is a transaction described? | In one record, under a key range of its own | *In its documents.* A fold needs all verdicts before it starts, and would have to read the overlay twice |
| What does a value name? | At most four rivals. It beats the rest by timestamp | *All that it saw,* as before: 600 names on each write to a busy field, which needed three special cases to escape. *Nothing:* every overwritten value would then have to be listed as possibly beaten |
| How does a renewal stay cheap? | It extends its writer's last transaction | *One transaction each, with cached verdicts.* The document still grows by three entries a turn, and so does every backlog |
| When are totals closed? | Once an epoch, at the ballot | *Every minute.* That would give each busy counter 60 totals an hour in every overlay |
| How does a write beat a future timestamp? | It names that value for good | *Push the timestamp forward, and clamp it in the fold.* On a field that is written during every fold, the writes beyond the cut carry the wrong time on for ever |

## Measured

Real nodes in network namespaces, one run each on a shared machine. The old figures are at `d43f095`.

| | Old | New |
|---|---|---|
| An unrelated write, made after editing a document whose creation is still spreading | 38 s | 0.1 s |
| A conditional patch, at first and after 5,000 with no compaction | over three times slower | 2.2 ms, then 1.1 ms |
| The rival claim, the final claim, the torn batch, the saved document, the wrong clock | all wrong | all right |

Processor time, from `go test ./internal/crdt -bench .` on the same machine:

| Reading a document | Entries | Time |
|---|---|---|
| twelve fields, two patched and one incremented | 14 | 2.7 µs |
| written and incremented by 600 depots, while that is in the overlay | 1,201 | 259 µs |
| the same, two epochs later | 3 | 0.7 µs |
| claimed and released 1,000 times by two depots in turn, with no epoch | 3,745 | 84 µs |

The old merge's nearest benchmark, one field with 600 writers and no counter, took 529 µs, and stayed that large in every later snapshot. Replaying two halves of a split swarm against each other takes 14 µs a transaction.
[The results page](../docs/results.md) has whole rejoins.

## What went wrong on the way

A model, written from the documented rules alone (`lab/model`), judged every view of random histories. It and the older property tests found these in the first draft:

- Removing a counter in a document that two depots had both created brought its old increments back. The removal named the earlier reset without making a new one.
- Any retry made the counter's folded sum vanish. The sum has sequence number zero, which "up to change zero" covered.
- A plain delete ended an incarnation that a claim had ended provisionally, and took its quarantined values with it. It now repeats only what that claim had seen.
- A conditional put stood although the batch whose plain edit it had read fell.
- A claim fell at once on its own node. We had assumed that two standing claims on one key always knew of each other, but a creation may find the key released by a writer it never heard of.
- An increment counted twice when one depot retried it as an orphan and another as part of a deleted document.
- Discards were claims at first, like retries, so two of them could void each other and an entry came back. Discarding twice is harmless, so they now claim nothing.

## What was given up

- **Size.** The aim was fewer than the 3,300 lines of the old merge and gate. The new package had about 4,600 at first, and has 6,200 after entries 67 and 76, comments included. It does more (whole batches, final deletes, expiry, withdrawal), and the
  rules for counters inside deleted documents remain its hardest part.
- **Memory follows undecided transactions,** at [about 190 bytes each](76-what-a-claim-costs.md), until an epoch decides them. A swarm that competes heavily and has no quorum for hours will feel that.
- **A crowded document is dear until it has been folded.** The overlay keeps entries by writer, because sync and exact cuts need that.
- **Conditional increments do not extend a transaction.** A total that grew after an epoch had added it to the sum would count twice. A long chain of them grows by two entries a turn.
- **Some small things stay as long as their document:** the sum of a counter that was removed, the last claim on a field that was removed, a lost increment that was discarded, and the open totals of a writer
  that stopped before it could close them. Each is needed to judge a change that may still arrive.
- **Folded increments have no author.** If a late delete quarantines them, the entry names no depot.
