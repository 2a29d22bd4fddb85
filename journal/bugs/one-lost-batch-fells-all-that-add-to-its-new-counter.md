# One batch loses its claim, and 40 later writes that raced nothing are quarantined, because its increment happened to create the day's counter

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. If the API's example batch (claim + plain increment) happens to create the counter and then loses its claim, all later batches and plain increments on that counter are quarantined: 20 of 20 holds with no rival vanish.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: C4, only rivals beat a claim [docs/applications.md#claims]; D5, a write that raced nothing takes effect; N1, each increment counts, and
"a missing document is created" [docs/api.md#requests]. None of the later writes has a condition on the counter, or needs it to exist.

What a user does: books cranes with the batch of docs/api.md#batches: a put with `if_absent`, and a plain increment, here of `moves/today`. The day's first
booking loses to a cut-off depot's earlier claim on that one crane. Meanwhile another depot books 20 other cranes, and adds to the counter 20 times with no condition.

Expected: only the first batch is quarantined. The 20 other holds stand, and the counter is 40.
Got: all 20 holds are gone, so their cranes can be granted again, and the counter answers 404. All is listed as `lost-claim`.

With --control the counter's document exists beforehand. Shown in 3 runs of 3.

## The cause

internal/crdt/write.go. editor.create guards a plain creation with its batch, and editor.finish makes every later batch need that creation
to stand. Plain edits lie in the lost incarnation too (merge_incarnation.go, weighIncarnation).

## The fix

From format 10 on, an edit with no condition, which builds on nothing of its creator's, backs a provisional creation that had none: it writes a Create of its own in the same incarnation, which stands while any of them does (`internal/crdt/merge_backing.go`). `lab/model` checks the rule. See [journal 360](../360-what-a-claim-rests-on.md).

## What it cost

Until the next epoch, one more entry in each batch on such a document, and one for each plain writer. A creation that falls leaves a mark on its key, with a trace of each batch that fell there.

## The test

`TestEditsOutlastTheBatchThatCreatedTheirDocument` and `TestEditsOutlastTheBatchThatStartedTheirCounterAfresh`, in `internal/crdt`. `lab/bugs/testdata/one-lost-batch-fells-all-that-add-to-its-new-counter` stages it on real nodes.
