# The name of a removed counter or claimed field stays in new backups for as long as its document lives

**Status:** open

**Rank:** 3, security

**Exposed:** Swarms whose field names are themselves sensitive, if such a field was a counter, or was written with a condition. Its value goes as usual. Delete the document and put it again to be rid of the name.

**Found by:** the developer of [forgetting](../130-what-has-gone.md).

## How it showed

A name that nothing lists should be in no new backup, and at no new depot, two epochs after its last use. Four epochs after its removal, a backup still had the name of a counter, and that of a claimed field. A plain field's had gone.
A name that is removed while its document has a deadline can stay too, until that passes. The reproduction does not stage that.

## The cause

A removed counter keeps its sum, and a claimed path its last claim, since [a depot that is away may yet be judged by them](removed-counters-and-claims-stay-for-ever.md). Both are found by the field's path.

## What would fix it

Such a mark is only ever compared with the paths of later writes, so a fold could keep a hash of each part of the path in its place. That changes the merge, and so needs a format that no release has had.

## The test

`lab/bugs/testdata/removed-fields-names-stay-in-backups` is expected to fail. `TestTwoEpochsLeaveNoWordThatDoesNotShow` in `internal/storage/store` passes over these names, and should lose `withoutTracesOfFields` with the fix.
