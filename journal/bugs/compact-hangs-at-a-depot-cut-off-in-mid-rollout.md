# A request to compact was never answered at a depot that was cut off between a decision and its snapshot

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a link that failed while the depot was fetching an epoch whose votes it had counted.

## How it showed
`POST /v1/epochs` gave no answer for as long as the link was down.

## The cause
Requests expired only while the vote was undecided.

## The fix
They expire after a decision too, once the node has stopped getting nearer to the snapshot: with `no_quorum` if it has no majority, and otherwise with `unavailable`.

## What it cost
Nothing.

## The test
`TestARequestIsAnsweredAtADepotCutOffBetweenADecisionAndItsSnapshot` in `internal/protocol/compact`.

A review saw the test fail without the fix, and found no fault in reading it.
