# 450e2491 starts on an upgraded folder, and leaves its superseded values out

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes going back to that release, which the runbook forbids.

**Found by:** a model reading the code and the documents, at f4a07a2b. The rank is model-labelled.

## How it showed

Its reads and lists lacked values that were on the disk, and did not say so.

## The cause

It knows nothing of `aside/`, and could read all else.

## The fix

A folder with superseded values has superblocks of the version that it refuses. See [journal 401](../401-old-copies-stand-by.md).

## The test

`TestListsOutliveAMistakenReturnToTheReleaseBefore` in `e2e`.
