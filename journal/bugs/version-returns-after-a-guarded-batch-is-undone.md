# One node grants two claims on one version, if the first was a batch with its condition in an edit of its own

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A batch must have an empty conditional patch and a plain patch of one document, and that field must then be removed with no condition. What the second client read is what the document holds, and nothing is lost. Put the condition on the edit that writes.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

Two clients read one version. The first sent such a batch, and then removed its field. The second claimed the field with the old version, and got 200.
[The rules](../../docs/formats/rules-merge.md) say that no version returns once a claim has changed the document. It showed in 2 of 2 runs.

## The cause

A removal [moved the version on](two-claims-are-granted-on-one-version.md) only if it had a condition, or its own field was claimed (`editor.leaveEdition`). A batch may claim one field, or none, and write another.

## The fix

From format 10 on, a removal leaves an edition if any field of its document has been claimed. That is one more entry, with no value, in such a write.

## The test

`TestNoVersionReturnsOnceAGuardedBatchIsUndone` in `internal/crdt`. `lab/bugs/testdata/version-returns-after-a-guarded-batch-is-undone` stages it on real nodes.
