# Writes that raced nothing were quarantined, if an epoch lacked one earlier write

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: a key must be claimed, deleted and created again, and an epoch must hold some of that without a write that it builds on.

## How it showed

In stories in which every writer had seen every earlier write, a batch lost to its own depot's later put, a put lost to a document that its own depot had deleted, and a batch lost to a delete that had seen it.

## The cause

A re-creation did not wait for its own writer's earlier claims and deletes, though a replica may hold those while they still wait. And a fold forgot a deleted document that a waiting claim still needed.

## The fix

A re-creation now waits for its own writer's undecided claim too, and for each writer's last delete in a transaction. A fold keeps a deleted document while a claim on it waits.
A search of random stories with no races then found a fourth way: the fold dropped a release but kept the claim before it, which so held the key again. It now drops both.
After that, none of 37,000 such stories failed, where 17 of 18,729 had.

A review reran the reproduction, and saw the test fail with the fix undone.

## What it cost

A few more re-creations are transactions, and wait for one more change.

## The test

`TestAnEpochWithAGapMakesNoWriteLose`, in `internal/crdt`.
