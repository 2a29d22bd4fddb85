# Two bookings of one slot both stand, if its expired hold is put again, an epoch passes, and the new document is then booked

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage that outlasts a hold's ttl and an epoch, and a plain put of its key.
Promise: C3 and C4, all claims are rivals of a conditional delete.

Expected: one booking stands and the other is listed, as just before these commits. Got: both stand, and nothing is listed.

With --control the second booking is made before the epoch.

## The cause

An attempt to let a late batch outlast a plain put of its hold's key had the replay keep the claims on the two documents apart. Only a fold made them rivals.

## The fix

That attempt is undone, so any creation on the key ends the epitaph's claims. The late booking [is quarantined again](late-write-is-listed-once-its-epitaph-has-gone.md), even if it has no rival.

## The test

`TestALateBookingFallsToOneOnTheKeysNextDocument` in `internal/crdt`. `lab/bugs/testdata/two-bookings-of-one-slot-stand-if-an-epoch-follows-its-put` stages it on real nodes.
