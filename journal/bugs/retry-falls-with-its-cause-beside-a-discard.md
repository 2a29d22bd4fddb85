# A retry can vanish if the claim that had quarantined its entry loses, while another depot discards the entry

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It can happen only if two depots that are out of touch list one write for different reasons, one retries it and the other discards it, and the conditional write that the first depot went by then loses.

## How it showed

A review of [a retry against a discard](acknowledged-retry-vanishes-after-a-discard.md) told two stories. In one, a patch raced both a conditional delete and a plain one. In the other, a plain creation lost to two rival claims.
One depot knew only of the claim that was to lose, and retried the entry. Another discarded it. The retried values ended neither shown nor listed.

## The cause

A retry falls with the claim that put its entry in quarantine, since the values should then show by themselves. Here another cause keeps them listed, and the discard, which rests on that one, takes them.

## The fix

A retry still falls with that claim. But a snapshot keeps its copies for as long as their originals show or are listed, and if a discard that knew nothing of the retry takes those, the copies are listed as `lost-claim` (`crdt/retry_stranded.go`).
A discard that had seen the retry fall takes both. If an epoch has forgotten the originals and nothing says why, the copies are listed too.

Letting such a retry stand whatever becomes of the claim was tried first. Values that would have shown after all were taken out of a claimed document, and increments that had landed and been set over were added once more.

A review found that a late retry [still vanished if an epoch had forgotten the discard](forgotten-discard-undoes-a-late-retry.md). That is fixed.

## What it cost

A snapshot keeps a fallen retry until its originals have been replaced or settled, and every fold visits such a document. A late one may list values that a delete had seen.

## The test

`TestARetryThatDoesNotStandShowsOrIsListed` in `internal/crdt`.
