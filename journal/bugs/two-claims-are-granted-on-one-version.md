# One node grants two claims on one version, if the first has left no trace in the document

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a claim on a field that is then released by removing the field, or a conditional write that changes nothing. The document has its earlier version again, so a client that still holds that version gets 200. What it read is what the document holds, and nothing is lost. Release a field by writing a value if the version must move on.

**Found by:** a tester of the core, on one real node.

## How it showed

Two clients read a version. The first claimed a field with `If-Match`, and released it with a patch of `null`. The second then claimed the field with the old version, and was not refused. P46 says that one node never grants two claims on the same version.

## The cause

`State.Version` hashes the writes that the document shows. Neither a removal nor a claim shows.

## What had been thought before

No fix has been tried. The version could include the latest standing claim, which a snapshot keeps. A cache would then have to keep that one out of its annex, whatever verdicts change.
Every conditional write would change the version, even one that only guards a batch, and so refuse other clients whose reading is still true. It would also change every digest.

## The fix

From format 10 on, a removal leaves an edition if its write has a condition or its field was claimed, and the version includes the latest. A condition that writes nothing leaves none. See [journal 360](../360-what-a-claim-rests-on.md). [One case was mended later](version-returns-after-a-guarded-batch-is-undone.md).

## What it cost

One more entry in such a write, and one in the snapshot for each such document.

## The test

`TestAVersionNeverReturnsAfterAClaim`, in `internal/crdt`. `lab/bugs/testdata/two-claims-are-granted-on-one-version` stages it on real nodes.
