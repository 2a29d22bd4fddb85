# A crash while a damaged database is salvaged leaves an empty one

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a damaged list of 450e2491, and a crash between two renames during its upgrade.

**Found by:** a model reading the code and the documents, at f4a07a2b. The rank is model-labelled.

## How it showed

Only in a test that lays the folder out so.

## The cause

The damaged folder had been moved aside, and the new one was not yet in its place.

## The fix

Opening the database makes the second rename.

## The test

`TestASalvageThatIsCutShortLeavesNoEmptyDatabase` in `internal/daemon/localdb`.
