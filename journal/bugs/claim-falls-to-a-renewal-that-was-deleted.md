# A claim on an expired document lost at once, to a renewal that its own depot had seen deleted

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: two creations must have merged and been renewed together, and a depot that knew only one of them must delete it. Claims on the key are then refused until the next epoch.

## How it showed

A tale with deadlines ended in a claim that fell at its own depot. A node answers such a claim with a conflict.

## The cause

The renewal lay in the deleted creation, so the other went by its own deadline again, and expired. But the epoch still held the renewal, and the replay took that to refute the claim.

## The fix

A renewal in another creation refutes nothing, if the claim's writer saw that creation deleted (`deadlines.refutes`).

## What it cost

Nothing.

## The test

`TestAClaimIsNotRefutedByARenewalThatItSawDeleted`, in `internal/crdt`.
