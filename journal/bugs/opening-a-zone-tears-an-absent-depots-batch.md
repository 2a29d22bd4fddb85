# Opening a zone after the upgrade tears conditional batches that 450e2491 had taken: a booking stands without its hold, and a hold without its booking

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. Opening a zone after the upgrade tears undecided conditional batches of 450e2491 that span a key under @home/ and another: one ship holds the crane with its booking quarantined, while the rival's booking stands with its hold quarantined.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: C9 (docs/promises.md#claims): a batch with a condition stands or falls whole, plain edits included. Also U2: an absent depot can return on the old release.

What a user does: on 450e2491, an application claims a crane under @home/depot0/ and writes a booking elsewhere, in one batch. depot2 does that for the
ship Bea while it is away, and then depot0 does it for Ada. depot0 is upgraded, and its zone is opened, as CHANGELOG.md says. depot2 returns.
Both batches were made before the zone was opened.
Expected: one ship has both the crane and a booking, and the other batch is quarantined whole.
Got, on every depot and after an epoch: Ada holds the crane and her booking is quarantined, while Bea's booking stands and her hold is quarantined.

With --control the crane's key is outside @home/. Shown in 2 runs of 2.

## The cause

internal/replica/home/open.go, beginTerm, makes a final grant of whatever shows, even of a claim that is undecided, whose batch can still lose its other
keys. And foreign.go, restoring, quarantines only the zone's part of the batch that wins.

## The fix

If a zone's keys have undecided claims, its first opening makes an epoch first, so that only final ones become grants. The absent depot's rival then falls whole. That opening takes as long as a compaction, and is refused if there can be none.
A batch that the home hears of only after the opening, and that has no rival in an epoch, is [another bug](unheard-batch-of-an-older-release-is-torn-by-a-zone.md).

## The test

`TestOpeningAZoneTearsNoBatch` in `lab/zonesim`.
`lab/bugs/testdata/opening-a-zone-tears-an-absent-depots-batch` stages it on real nodes.
