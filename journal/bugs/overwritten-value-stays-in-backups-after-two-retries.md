# An overwritten value stays in every new backup, listed nowhere, if two depots had retried its quarantine entry

**Status:** open

**Rank:** 2, security

**Exposed:** It takes a rare combination. If two depots that are apart retry one entry and one then overwrites the field, the old value is in no read or list but stays in new backups.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: A9, docs/security.md#what-stays-on-disk. An overwritten value that is not listed is in no new backup two epochs after its last use.
What a user does: two depots that are out of touch each retry one quarantine entry. One of them then overwrites the field. They meet.
Expected: the old value is in no read, conflict or list, so five epochs on a new backup lacks it. Got: it is still there.

Control: only one depot retries the entry.
Shown in 3 of 3 runs.

## The cause

the second retry's copy is hidden only because its twin was replaced, and a fold keeps such a copy with its value
  (internal/crdt/retry_twins.go, fold_document.go; docs/formats/entries.md: "it keeps a copy that only the replacement of a twin hides").

## The test

`lab/bugs/testdata/overwritten-value-stays-in-backups-after-two-retries` stages it on real nodes.
