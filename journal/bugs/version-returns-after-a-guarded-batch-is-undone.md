# One node grants two claims on one version, if the first was a batch with its condition in an edit of its own

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** A batch must have an empty conditional patch and a plain patch of one document, and that field must then be removed with no condition. What the second client read is what the document holds, and nothing is lost. Put the condition on the edit that writes.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

Two clients read one version. The first sent such a batch, and then removed its field. The second claimed the field with the old version, and got 200.
[The rules](../../docs/formats/rules-merge.md) say that no version returns once a claim has changed the document. It showed in 2 of 2 runs.

## The cause

By reading: a removal [moves the version on](two-claims-are-granted-on-one-version.md) only if it has a condition, or its field was claimed (`editor.leaveEdition`, `internal/crdt/txn_version.go`). Neither the empty patch nor the plain one claims a field.

## What could be done

Let such a batch leave an edition itself. That changes versions and hashes, and has not been tried.

## The test

`lab/bugs/testdata/version-returns-after-a-guarded-batch-is-undone`, on real nodes, is expected to fail. With `--control` the condition is on the patch that writes, and the second claim gets 412.
