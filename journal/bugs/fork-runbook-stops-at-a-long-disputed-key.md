# The fork runbook carries nothing over if both sides changed a key of over 1,019 bytes

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** An operator who mends a fork in which both sides changed a document with such a key. It failed with an error, and lost nothing.

**Found by:** a tester of the fixes to superseded values, on real nodes

## How it showed

Step 3 of the runbook ended with `import stopped after 0 documents: a key is 1 to 1024 bytes`, and none of 50 other changes was carried over.

## The cause

The runbook put `fork/` before each disputed key, without regard to the limit on a key's length.

## The fix

Such a document gets a number under `fork-long/`, and the file `long-keys.jsonl` says which key it had.

## What it cost

Nothing.

## The test

The story in `docs/runbooks/fork.md`, which now has a disputed key of 1,020 bytes.
