# After the clocks are put forward, a spoke gives an absent depot's live hold to another, if its hub's clock had been some seconds off

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took clocks that were put forward while a hold's depot was away, and a hub whose own clock had been off since the spoke started. No release has this cause.

**Found by:** a model testing the fixes to clocks on real nodes. The kind and rank are model-labelled.

## How it showed

The other depots showed the hold. The spoke answered 404, as fresh, and granted a claim on it.

## The cause

9c69ae77, a regression. A node notes a leap only if [some neighbour's clock had shown its time](one-slow-boot-makes-depots-show-expired-holds-and-spreads-to-right-clocks.md), and the hub's never had. The leap had a witness, so the spoke did not take over the hub's grace either.

## The fix

After such a leap a node takes over its neighbours' grace, as after one with no witness. To count the time that a neighbour goes by would bring the first bug back, since a neighbour that sees a tie goes by the slow clock.

## What it cost

No write does more work. The spoke lacks the grace until its hub's next heartbeat.

## The test

`TestASpokeSparesAHoldThoughItsHubsClockWasOff` in `internal/replica` fails without the fix. `lab/bugs/testdata/spoke-gives-away-a-live-hold-after-a-leap-if-its-hubs-clock-was-a-little-off` plays it on real nodes.
