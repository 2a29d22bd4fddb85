# The name of a removed counter, or of a removed field that was written with a condition, stays in new backups while its document lives

**Status:** open

**Rank:** 3, security

**Exposed:** Swarms whose field names are themselves sensitive, if such a field was a counter, or was written with a condition. Its value goes as usual. Delete the document and put it again to be rid of the name.

**Found by:** the developer of [forgetting](../130-what-has-gone.md).

## How it showed

A name that nothing lists should be in no new backup, and at no new depot, two epochs after its last use. Four epochs after its removal, a backup still had the name of a counter, and that of a claimed field. A plain field's had gone.
A name that is removed while its document has a deadline can stay too, until that passes. The reproduction does not stage that.

## The cause

A removed counter keeps its sum, and a claimed path its last claim, since [a depot that is away may yet be judged by them](removed-counters-and-claims-stay-for-ever.md). Both are found by the field's path.

## What was tried

Such a mark is only ever compared with the paths of later writes, so a fold can keep a hash of each name in its place, as it does for [a deleted document's retries](deleted-document-stays-in-backups-after-a-retry.md).
[A trial](../patches/removed-fields-names-stay-in-backups.patch) does that in format 10. A read puts back the names that other entries spell, a write those of its edit, and the replay those of a claim.

Its fold passed the reproduction. The whole passed the stories of `internal/crdt`, and its random tests of counters, of the fold's short cut and of abridged documents. It was not kept:

- `TestADocumentWithAnAnnexReadsAndWritesAsTheWholeOneDoes` failed. The annex finds a mark by its path, so a claim did not follow the last one on its field. Such a claim would fall with no rival.
- Each read of a document with such a mark hashes all its names and copies its entries, and each claim goes through all the marks. That undoes [the work that made many marks cheap](removed-counters-and-claims-stay-for-ever.md). It was not measured.
- It leaves out documents that have had a retry, the names under a deadline, and the move to format 10. It has not met the simulator.

Next to try: key the annex and the replay's index by hashed paths throughout.

## The test

`lab/bugs/testdata/removed-fields-names-stay-in-backups` is expected to fail. `TestTwoEpochsLeaveNoWordThatDoesNotShow` in `internal/storage/store` passes over these names, and should lose `withoutTracesOfFields` with the fix.
