# A late increment in a zone is listed as a set, whose retry wipes out the count, if the counter once read its amount

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** No release has it. It takes a take-over and one late increment.

**Found by:** a model testing the fixes to zones on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: H14. A counter had gone up by ones to 10, and a late grant added 1. After the retry it read 1.

## The cause

A regression of [the fix for late resets](late-reset-of-a-zones-counter-is-still-in-no-list-after-an-epoch.md). It compared the amount with every total that the old home had written to the copy, and not only with the last.

## The fix

Only that writer's last total counts, and only if it came late.

## The test

`TestALateIncrementIsNoSetThoughTheCounterOnceHadItsAmount` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/late-increment-is-listed-as-a-set-if-the-counter-once-had-that-value` stages it on real nodes.
