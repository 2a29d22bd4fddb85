# A claim on the version of a lost claim stands, if the loser edited its field once more and its one entry was discarded

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, and one discard.
Promise: C10; docs/formats/rules-merge.md#claims: a claim on a version loses with the claims that wrote that version.

depot0 and depot1 take one job. depot2 hears only of depot1's claim, pays it with If-Match, and is cut off. depot1 marks the job done,
with If-Match, returns and loses. An operator discards its one entry, an epoch passes, and depot2 returns.
Expected: the payment is quarantined. Got: the job is depot0's and depot1 is paid, with nothing listed.

With --control the entry is not discarded.

## The cause

b316b73e is incomplete. baseline.fellAndWent (internal/crdt/replay_baseline.go) has only the *last* change of a discarded chain,
and Replay.isUndoneByTheSnapshot looks for the very dot, so a claim on an earlier change of that chain is taken to rest on a winner.
Journal 360 admits a gap only for two discarded claims, which shows too.

## The fix

The Settle speaks for every change of its chain, unless the snapshot still has that change's claim. [Two discarded claims](claim-outlasts-the-first-of-two-discarded-claims.md) are a bug of their own.

## What it cost

Nothing.

## The test

`TestAClaimFallsWithTheClaimsThatWroteItsVersion`, in `internal/crdt`. `lab/bugs/testdata/loser-is-paid-once-its-lost-claim-is-discarded` stages it on real nodes.
