# The long tail again, and a hole in the simulator

**Status:** a record, of 2027-01-05. It continues [entry 67](67-a-long-tail-of-wrong-answers.md).

**Summary:** three simulated histories in 100,000 still failed. We found their causes, and then planted bugs in each new rule of the merge to see whether the checks would notice.
Three of eight went unnoticed. One showed that simulated depots had never withdrawn a beaten value, so a whole feature had been outside the simulator. The stricter checks then found about thirty more rare faults, some of which lost data.

A *history* is a run of whole simulated nodes under faults. A *tale* is a short run of the merge alone. The *model* judges both by the documented rules. [The testing page](../docs/testing.md) describes all three.

## The three seeds

| Seed | Symptom | Cause |
|---|---|---|
| 99845 | One depot showed a claim as lost, and the others as standing | The judge of transactions is told of each span before the overlay takes it. Spans behind a hole in a damaged log were refused, but the judge still expected them. When the hole was given up, the clock passed over their numbers, and the judge replayed claims that no depot had |
| 40659 | A conditional delete fell at once, at its own depot | A record names each writer's last deleted document, and so calls that writer's earlier ones dead too. One of those was only waiting |
| 31330 | An alarm miscounted lost writes | See [entry 106](106-a-repeat-after-the-keys-are-lost.md) |

## What the planted bugs showed

| Planted bug | At first | What we changed |
|---|---|---|
| A depot withdraws a beaten value without listing it | **Not caught** in 600 histories | The simulator gave its stores no list, so they never withdrew anything. They do now, and every history ends by checking that each beaten value is listed somewhere |
| A fold leaves a timestamp from a wrong clock as it is | **Not caught** in 600 histories or 2,316 tales | The model excused any race with such a write, for ever. It now stops excusing it once an epoch with the right time holds it |
| A batch does not defend the creation that it edits | **Not caught** in 600 histories, but by 1 tale in 2,245 | Bugs in the merge are now tried against tales first |
| Five others | Caught within 34 histories | |

The first hole was not harmless. In the same hour, runs of real nodes found two wrong answers in withdrawing, which [entry 112](112-two-faults-in-withdrawing.md) describes.

## Asking the replay

A claim's writer works out from one document which earlier claims it must follow, and the replay later checks that. Entry 67 suggested asking the replay itself. We looked at three ways.

| Option | Why not, or why |
|---|---|
| Run the replay on each new claim before it is stored | Writes are staged in groups against a fixed view, while the replay may be seconds ahead on a backlog. Every claim would wait for it |
| Publish each key's present holder with the verdicts | It adds an entry for every contested key, copied at each change. One bit for each transaction is not enough, since a batch may hold one key and have let go of another |
| **Publish one bit: whether a transaction's turn is later than its timestamp** | Chosen. The writer's guess at the order goes by timestamps, so it can be wrong only for these. It now follows them as well. With right clocks there are almost none |

Only the last was built.

## The other faults

Each has a tale in `lab/sim/testdata/tales`, or a test in `internal/crdt`, that fails without its fix. [Entry 97](97-a-batch-and-a-creation-that-loses.md) has those of batches.

| Kind | Example |
|---|---|
| **Lost data** | A write vanished with its document, because its depot had later accepted the deadline of a claim that then lost |
| **Lost data** | An increment vanished when a retry cleared its document away by such a deadline |
| A document came back | Damage had destroyed the delete between two claims on a key. Deleting the second uncovered the first |
| A claim fell with no rival | An epoch held a delete that had seen the claim, but forgot one of the document's two merged creations. Or it forgot that a discarded claim had lost |
| A document expired too soon | An epoch held its renewal, but in a creation that had yet to arrive |
| An entry was missing | A fold kept only the latest put that changed nothing. It now keeps each until a later one replaces it, as it does for values |
| An entry was missing on one node | Its cache had dropped a document that a batch created and deleted, before the batch fell |
| A retry did the wrong thing | A lost batch that ended by deleting a document was retried as an empty one |

## A second hundred thousand

The simulator draws every choice from one random sequence, so almost any change to a protocol turns each seed into a different history. Each run of 100,000 is therefore a fresh sample.
After the day's changes to withdrawing and to runs, such samples found these faults. Each fix has a test that fails without it.

| Kind | Fault |
|---|---|
| **Lost data** | A [sift](113-one-change-withdraws-a-backlog.md) removed the value of a claim that was already final, because its depot had pruned that value and so could not name it as one to keep |
| **Lost data** | A long value that an object had beaten was listed as superseded with an empty value |
| **Counted twice** | An operator retried one document of a batch while the batch still waited. The snapshot then called that document settled, so the next fold never told it that the batch had fallen, and the increment showed twice |
| Replicas could differ | A repeated retry leaves a document only if somebody writes to it. A value that its writer had removed again counted as such a write on one replica, and had been pruned on another |
| A replaced value came back | A node's cache, and later its repair after damage, lost track of which values its own write had replaced |
| A batch fell with no rival | A claim's word that it had seen a creation lose was believed, although nothing had kept that creation down |
| A node was slow to catch up | A run that was dropped while it was being applied was never passed on. And a source of bad data could be paused for 30 s, or twice over |
| A write was refused on a sound disk | A log file failed just after its fsync, and nobody noticed until the next write |

On `ea3e6f8`, eleven of the first 100,000 histories failed. Four were the batch that fell, three were the refused write, and one each were the double count, the pruned value and the long pause.
The eleventh, 89234, was a fault of the simulator's, though it shows a real limit. If two machines run under one depot's name, either may list and withdraw the other's beaten values.
The depot's list is then split between them, and throwing one of them away loses its part.

With those fixed, 100,000 histories in a row passed. We then played 881,272 more, and 36 failed. Six showed that a rebuilt snapshot could store a patch against a block that did not exist, which is fixed.
[The simulator's page](../lab/sim/README.md#failures-that-are-known) lists the rest. So a clean run of 100,000 is partly luck: at that rate, about three would fail.

## What went wrong on the way

- Our first fix for the first of these was worse than the fault. A batch with two edits of an expiring document had its first edit listed as `expired`, with no race at all. Tales found that within two minutes, before it was merged.
- Listing a part of a standing batch as `deleted`, as entry 97 does, hid torn batches from the rule that was meant to catch them. Another rule caught them instead, since nothing had been deleted. Four were found that way.
- The model was made looser in about seventeen places, each for a history in which we judged the answer to be allowed. Nearly all concern the reason that an entry gives, or a retry whose entry had gone.
  [Entry 94](94-a-review-of-the-replaced-tests.md) has the review of each.

The tail has not ended. [The testing page](../docs/testing.md) gives the latest count of histories and tales, and what still fails.
