# A compaction can change the version of an empty document that retries and a delete have left

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes several depots that retry the same lost claims on a key with deadlines, and a delete that races them. A write on the version from before the epoch then gets 412, though nobody has written; read it again. Nothing is lost.

**Found by:** one of 4,000 random tales of retries with deadlines.

## How it showed

Three depots made five retries of two lost claims, and one of them deleted the document. It showed as `{}` before the next epoch and after it, with the same quarantine entries, and another version.

## The cause

It is traced only in part. Before the fold the document has two creations. One is a retry's, whose two clearings are void and whose only value has gone with a twin. After the fold that one is gone, and so is its part of the version. We have not found which rule ends it. Its finder saw it at `450e2491` too.
The tale fails in format 9, and passes in format 10. No fix was aimed at it, and its delete now writes other entries, so the cause may still be there.

## The test

`lab/bugs/testdata/fold-changes-an-empty-documents-version` tells the tale, and is expected to fail.
