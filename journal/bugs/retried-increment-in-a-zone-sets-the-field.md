# The retry of a quarantined increment in a zone sets the field to the amount

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an increment of a zone's key by an older release, and a retry of its entry.

**Found by:** a model reading the code of homes. The kind and rank are model-labelled.

## How it showed

A stock of 10 had a quarantined increment of -1. After the retry it was -1.

## The cause

`retryAtHome` sent every entry to the home as a patch.

## The fix

An entry's increments go as an increment, in one batch with the patch. That made two retries at once count twice, so the request to the home now has an idempotency key that is made from the entry.
And an `orphaned` entry is retried only if the home lists it too, since it may be a grant that waits here for earlier ones.

## The test

`TestARetriedIncrementInAZoneAdds` in `internal/daemon/node`.
