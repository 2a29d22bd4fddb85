# A browser's watch ended for good if it reconnected while its node was joining

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A page that used `EventSource` while its depot's disk was replaced, or while the node had too many watchers, showed old data until it was reloaded.

**Found by:** a tester of the clients and connectors, on real nodes.

## How it showed

A depot's disk was replaced. The page reconnected, got 503 `joining`, and never heard of another change.

## The cause

By the standard, any status but 200 closes an `EventSource` for good.

## The fix

A watch that accepts only `text/event-stream`, as those do, gets 200 in place of any 503. The stream has no event, asks for a retry in a second, and ends. Other clients get the 503 as before.
The node cannot help a 502 from a proxy.

## What it cost

Such a client sees the reason only as a comment in the stream.

## The test

`TestAnEventSourceIsToldToTryAgainWhileTheNodeJoins`, in `internal/server/httpapi`. The reproduction, `lab/bugs/testdata/browser-watch-ends-for-good-while-a-node-joins` (at `ad775b05`), needs Node.js and npm.
