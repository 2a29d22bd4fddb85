# Two bookings of one slot both stand, if its expired hold is put again, an epoch passes, and the new document is then booked

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage that outlasts a hold's ttl and an epoch, and a plain put of its key.
Promise: C3 and C4, all claims are rivals of a conditional delete; batch-falls-because-its-holds-key-was-put-again.md: a claim on the next document "stays a rival".

Expected: one booking stands and the other is listed, as just before these commits. Got: both stand, and nothing is listed.

With --control the second booking is made before the epoch.

## The cause

only a fold makes such a claim a rival (mayBeOutdatedBy, internal/crdt/deadline_epitaph.go). Until then part.ofItsOwnDocument hides each from the other.

## The test

`lab/bugs/testdata/two-bookings-of-one-slot-stand-if-an-epoch-follows-its-put` stages it on real nodes.
