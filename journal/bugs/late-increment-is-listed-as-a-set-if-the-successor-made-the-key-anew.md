# A late increment is listed as a set, whose retry erases the successor's count, if the successor has deleted the key and put it again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a take-over, a late increment of a counter that stood at zero, and a key that is used again.

**Found by:** a model testing the fixes to zones on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: H14. The successor had 5, and the late grant added 3. After the retry the counter was 3.

## The cause

A regression of [the fix for late resets](late-reset-of-a-zones-counter-is-still-in-no-list-after-an-epoch.md). It took any value that was written with the present document's creation for the one with which the term began.

## The fix

Only a value that precedes the term's intake counts. That is one more read for each key with late grants.

## The test

`TestALateIncrementIsNoSetThoughTheSuccessorHasMadeTheKeyAnew` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/late-increment-is-listed-as-a-set-if-the-successor-made-the-key-anew` stages it on real nodes.
