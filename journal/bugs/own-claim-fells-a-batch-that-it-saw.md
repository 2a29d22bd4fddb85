# A depot's claim felled a batch that the depot had seen standing

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Very rare: a batch must edit a new document both without a condition and with one, and another depot with a slow clock must release and claim that key.

## How it showed

In one random story of ten thousand, a claim on an empty key put an earlier batch into the quarantine, at the claim's own depot.

## The cause

A batch that defends a creation may pass a release that it has not seen. It did so even with its claims on fields. The releasing depot took its own release for the latest claim on the key,
and so extended that transaction, whose turn was before the batch's.

## The fix

A part that claims fields passes only the releases that it has seen, like any other claim on fields.

## What it cost

Such a batch now loses to a concurrent release of its key, as it would without its plain edit.

## The test

`TestADepotsClaimFellsNoBatchThatItSawStanding`, in `internal/crdt`. It has no other reproduction.
