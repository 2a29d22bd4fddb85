# A cut-off depot's booking is quarantined if its hold expires and that key is put again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage that outlasts a hold's `ttl` and an epoch, and a plain write to the hold's key meanwhile.

**Found by:** the developer of the epitaphs, as one case of [a bug that is still open](late-write-is-listed-once-its-epitaph-has-gone.md).

## How it showed

A depot that was cut off confirmed a hold. The hold expired, its key was put again, and the others made an epoch. When the depot returned, its booking was in quarantine.

## The cause

Any creation on the key made the epitaph take no more claims. The replay has one line of holders for a key, in which a late release would have freed the next document.

## The fix

From format 10 on, plain writes to the key's next document leave the epitaph as it is. The replay keeps the claims on the two documents apart (`part.ofItsOwnDocument`). Other keys pay one test of a flag. We have not timed it.

At first a claim on the next document left the epitaph too. Two bookings of one slot then stood (`TestALateBatchStillFallsToWhatItHadNotSeen`), so such a claim stays a rival.

## The test

`TestABatchStandsThoughItsHoldsKeyIsPutAgain` and `TestALateReleaseDoesNotFreeTheNextHold` in `internal/crdt`. `lab/bugs/testdata/batch-falls-because-its-holds-key-was-put-again` stages it on real nodes.
