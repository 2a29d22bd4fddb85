# The epoch after the delete of a deep, retried document takes every depot far past its memory

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** No release had it. It took a document with tens of thousands of deeply nested fields, which had been retried.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

With `--memory 512MiB`, 40,000 fields that lay 60 levels down took three depots to over 810 MiB, against at most 489 before.

## The cause

[Hashing a deleted document's names](deleted-document-stays-in-backups-after-a-retry.md) made each 34 bytes long, so a path could grow seventeenfold.

## The fix

A hash takes 13 bytes, and names of one or two bytes stay as they are, since anyone could find those from a hash. So a path grows 3.5 times at most, if all its names have three bytes. That case was not run on real nodes.

## The test

`TestHashesDoNotMultiplyADeepPath`, in `internal/crdt`, counts the bytes. The script that found it measures peak memory, which varies with the machine's load, and is not kept.
