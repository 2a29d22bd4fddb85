# While a long batch renews a zone's document past its old deadline, every page of a full scan at the home waits for it, even a page with no key of the zone

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a slow batch with a ttl at a home.
Promise: Z6: "A long batch holds up only writes to its own keys and other such batches"; E11.

Expected: the page of ordinary documents after "manifest/" at once. Got: it waits until the batch ends.

With --control the yard's first deadline is an hour off.

## The cause

new with 687d46e9. Node.awaitExpiry (internal/daemon/node/homes.go) goes by the prefix alone, not by the page's range, and
awaitExpiryOf then waits in Homes.Read with no bound. It was a second at most.

## The fix

A page is read first. It waits for the batch, and is read again, only if it shows the overdue document.

## The test

It has no Go test of its own.
`lab/bugs/testdata/long-batch-at-a-home-stalls-scans-of-other-keys` stages it on real nodes.
