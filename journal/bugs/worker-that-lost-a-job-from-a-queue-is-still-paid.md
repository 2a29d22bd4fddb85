# A worker that took a job off a queue, and lost it, keeps its next claim on that version if a neighbour took another job meanwhile

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, and one lost claim.
Promise: C10; docs/formats/rules-merge.md#claims: a claim on a version loses with the claims that wrote that version.

Jobs are members of one document, and are taken by removing them with If-Match. depot0 and then depot1 take job1, and depot2 takes job2.
depot1 hears of depot2's, and then records its pay for job1, with If-Match.
Expected: the pay falls with depot1's claim on job1. Got: the claim is quarantined, and the pay stands.

With --control depot2 takes no job.

## The cause

b316b73e is incomplete. editor.restOnVersion (internal/crdt/txn_version.go) rests only on the latest edition, which is depot2's.
Journal 360 admits this "by reading", but no file in journal/bugs does, and the rules promise it with no exception.

## The fix

A claim rests on each writer's last edition.

## What it cost

A dependency for each such writer, or past eight a dot in a witness.

## The test

`TestAClaimFallsWithTheClaimsThatWroteItsVersion`, in `internal/crdt`. `lab/bugs/testdata/worker-that-lost-a-job-from-a-queue-is-still-paid` stages it on real nodes.
