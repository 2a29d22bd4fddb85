# A claim on a version stands, though the first of one depot's two removals that made that version has lost

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a provisional write that removed a field, a second removal by the same depot that named no version, and a claim on the version that they left.

**Found by:** a model that was fixing the merge, by reading. The kind and rank are model-labelled.

## How it showed

The removal lost, and its field came back. The claim that had relied on its absence stood, and was not listed.

## The cause

A claim rests only on each writer's last [edition](../360-what-a-claim-rests-on.md). That one falls with the earlier ones only if its write named a version.

## What has been tried

- A claim rested on every provisional edition. That mended the story. But a cache leaves the earlier ones out, so it wrote another witness than the whole document did.
- An edition said if its write named no version, and a claim went back through those (5f41a4a8). That mended it and suited the cache, but [plain use then grew quadratically](claims-get-ever-slower-beside-removals-that-name-no-version.md), so it was undone.

## What is left to try

The second, with a witness that outlasts later editions, so that a claim names only the removals since the last claim on a version.

## The test

`lab/bugs/testdata/claim-outlasts-the-first-of-two-provisional-removals` is expected to fail.
