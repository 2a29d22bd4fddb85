# An overwritten value stays in every new backup, listed nowhere, if two depots had retried its quarantine entry

**Status:** fixed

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

## The fix

In format 10 a fold drops such a copy, once a client's write has taken the place of its twin, or of a retry over that. The copy was kept because a ring of retries may close later. But the retry that closes one brings a value of its own, so the field is never left empty.
The copy's note is marked. A note with no copy otherwise says that the copy was replaced, which would lead out of the ring and take the other value too.

At first the fold dropped every copy that only a twin hides. A ring of three retries then listed one conflict too few, though no client had written (`TestRetriesInOppositeOrdersLoseNoValue`).
So [a value that only another retry has overwritten may still stay](value-overwritten-by-a-retry-stays-in-backups.md), until its field is next written.

One random story in 20,000 then lost a field. A retry by the dropped copy's own writer replaced it without naming it, which seemed a way out of a ring. Retries now name such copies too.

It costs a fold one test of an empty list for each document that takes the long way. That was not measured.

## The test

`TestAnOverwrittenValueLeavesWithItsTwins` and `TestNoOrderOfRetriesLosesAValueAfterATwinIsErased` in `internal/crdt`.
`lab/bugs/testdata/overwritten-value-stays-in-backups-after-two-retries` stages it on real nodes.
