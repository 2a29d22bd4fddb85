# The console said "Removed" of a removal that no other depot had

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took the removal of a depot with no vote, in the console of one that was cut off.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

The node answered 202 with `only_here`, and the console said that the depot had been removed. All the others still admitted it.

## The cause

The console took any 2xx for success, and ignored the answer's body.

## The fix

It shows an error that says to repeat the removal at a depot that is in touch.

## What it cost

Nothing.

## The test

`e2e/console/outage.test.js` gives the console such an answer.
