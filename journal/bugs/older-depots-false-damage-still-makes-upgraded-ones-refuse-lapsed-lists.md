# During an upgrade an older depot calls its sound disk damaged, and the upgraded ones then refuse lists of lapsed values

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It took epochs that ended documents while `f4a07a2b` and this release both ran.

**Found by:** a model testing upgrades on real nodes. The kind and rank are model-labelled.

## How it showed

With one depot of four upgraded, an older one raised `damage_found` after 5 to 22 epochs, in 4 of 4 tries. For two minutes the upgraded depot answered 503 for three lists, and its backups lacked them.

## The cause

This is the other half of [an earlier bug](upgrade-calls-a-sound-disk-damaged-and-refuses-lapsed-lists.md). An upgraded depot sent a small spool at once. The older depot's own fold then put another in its place, which the index of the first did not fit.

## The fix

A depot of that release is sent no spool while it is expected to fold its own (`Keeper.mayYetOverwrite`). It gets four times as long as the sender's fold took, and 5 s, or 15 s if it says that it is folding.
One that folds later still can meet the old program's fault. The changelog says that its upgrade ends the alarm.

To spell values as the old release does would not have been enough, since the two also share a document's values out differently.

## What it cost

While both releases run, an epoch in which something lapses may wait that long for an older depot that does not fold it. Nothing changes once all have been upgraded.

## The test

`TestADepotThatWouldOverwriteASpoolHasTimeToFoldItsOwn`, in `internal/protocol/lapsed`.
`lab/bugs/testdata/older-depots-false-damage-still-makes-upgraded-ones-refuse-lapsed-lists` stages it on real nodes.
