# A hold that had been replaced twice came back, and ousted one part of a conditional batch

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: one depot must replace an expired hold with plain writes twice and then claim the key, while the hold was renewed elsewhere or that depot's clock was fast.

## How it showed

Three tales with wrong clocks. The first hold showed again, and the claim was listed as `deleted` while the rest of its batch stood.

## The cause

A claim takes over the documents that plain writes have cleared away, so that none can come back beside it. It named only the last of each writer's, though any of them may come back.

## The fix

It takes over all of them (`editor.takeOverCleared`).

## What it cost

The first claim on such a key names every document that plain writes have cleared from it since the last epoch, in some 60 bytes each.

## The test

`TestAClaimTakesOverEveryDocumentThatWasClearedBeforeIt` in `internal/crdt`, and the tale `batch-is-ousted-by-a-hold-cleared-long-before` in `lab/sim`.
