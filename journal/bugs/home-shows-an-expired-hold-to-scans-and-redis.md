# For a moment after its deadline, a zone's home still shows a hold to Redis reads and to scans

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing homes on real nodes. The kind and rank are model-labelled.

## How it showed

Ten milliseconds after the deadline, `EXISTS` was 1 and a scan listed the hold, while a read by key found none.

## The cause

Only a read by key expired what it met. The rest waited for the loop's next tick.

## The fix

A scan, a query or a Redis read that may meet a zone first has the home expire what is due. It then waits for one sync, and for a second at most, so a hung disk still answers, with the hold.
To hide the hold without deleting it was not built: it would come back if the clock went back.

## The test

`TestAScanAtTheHomeShowsNoHoldAfterItsDeadline` in `internal/daemon/node`.
`lab/bugs/testdata/home-shows-an-expired-hold-to-scans-and-redis` stages it on real nodes.
