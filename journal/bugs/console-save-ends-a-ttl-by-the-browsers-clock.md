# Saving a document in the console moved its deadline by the error of the browser's clock, and could destroy it

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took an operator whose own machine had a wrong clock, and who edited a document that had a `ttl`.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

From a machine that was an hour ahead, a word was corrected in a hold with 30 minutes left. The hold expired at once, at every depot, and nothing was listed.

## The cause

A put takes the deadline away, so the editor gives it again. It worked out the time left by the browser's clock. The page of a depot's writes chose its period by that clock too, and so could list none.

## The fix

Both ask the node for the time. The editor writes nothing if the node does not know it, or if the deadline has passed.

## What it cost

One more request for each such save, which puts the deadline off by the time that the save takes. A node that does not know the time cannot save such a document from its console.

## The test

"A browser whose clock is days ahead moves no deadline, and hides no writes", in `e2e/console/outage.test.js`.
