# For a moment after its deadline, a zone's home still shows a hold to Redis reads and to scans

**Status:** open

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: T1, from the deadline on a document reads as absent. H9 excepts only nodes other than the home.

Expected: absent, as a GET there says. Got: EXISTS is 1, and a scan lists it, until the loop's next tick.

With --control the key is in no zone.

## The cause

only Node.getUnexpired (internal/daemon/node/homes.go) expires what it meets. Look and Scan do not.

## The test

`lab/bugs/testdata/home-shows-an-expired-hold-to-scans-and-redis` stages it on real nodes.
