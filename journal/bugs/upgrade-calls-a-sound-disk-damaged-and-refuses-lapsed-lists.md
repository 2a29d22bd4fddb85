# During an upgrade a depot calls its sound disk damaged, and lists of lapsed values then answer 503

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** It took epochs that ended documents while two releases ran.

**Found by:** a model checking a record of real nodes against the promises. The kind and rank are model-labelled.

## How it showed

With two depots of four upgraded, one raised `damage_found` within 6 to 92 epochs, in 8 of 9 tries.

## The cause

A depot's own fold put its spool over one that another had sent. Two releases spell some values differently, so the index of the first failed its checksums on the second.

## The fix

A spool is never replaced. That costs nothing. A depot that still runs f4a07a2b [needed another fix](older-depots-false-damage-still-makes-upgraded-ones-refuse-lapsed-lists.md).

## The test

`TestAFoldLeavesAloneTheSpoolThatWasSentFirst`, in `internal/protocol/lapsed`.
`lab/bugs/testdata/upgrade-calls-a-sound-disk-damaged-and-refuses-lapsed-lists` stages it on real nodes.
