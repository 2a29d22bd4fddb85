# Converged depots' digests never agree while documents are expiring

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** Any swarm in which some document expired in the time that it took to ask every depot. Nothing was lost.

**Found by:** a tester who attacked the fix for [expired documents in the digest](digest-counts-expired-documents.md), on real nodes.

## How it showed

Three depots had one epoch and the same changes, and their sessions expired at 100 a second. Asked in turn, they never gave one digest, so the runbooks' wait for that never ended.

## The cause

That fix made the digest go by the time, as the documents do. Two depots are never asked at the same moment.

## The fix

`GET /v1/digest?expired=true` counts an expired document until an epoch takes it, and `tideline digest`, which the runbooks use, asks for that. The plain request still says whether two nodes show the same now.

## What it cost

One more parameter.

## The test

`TestADigestWithExpiredDocumentsDoesNotChangeWithTheTime` in `internal/server/httpapi`. `lab/bugs/testdata/digests-never-agree-while-documents-expire` (at `ad775b05`) asks three real nodes by the command line.
