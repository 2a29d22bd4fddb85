# On a geostationary link, a new disk can stay in "fetching superseded values" for over a minute

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a replaced disk on a geostationary link, and a list of superseded values in dozens of segments. The depot serves meanwhile, marked stale. Nothing is lost.

**Found by:** 2 of 400 simulated histories, and then a model auditing the journal. The kind and rank are model-labelled.

## How it showed

After a minute, a new disk had 33 of 83 small segments.

## The cause

A holder [fetched one segment of a list at a time](../135-segments-for-values-kept-aside.md), so each cost a round trip.

## The fix

With each segment, a holder fetches up to three more that have at most 200 values. It sends no more bytes, whatever the number of writers.

## The test

`TestANewDiskFetchesAListOfManySegmentsInAMinute` in `internal/replica`, which was its reproduction.
