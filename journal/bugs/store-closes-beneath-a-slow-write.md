# A node that was stopping closed its store while a slow batch was still using it

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a node, or an embedded one, being stopped over five seconds before the end of a slow batch.

## How it showed

In a review, `Close` returned in mid-draft. The batch would then have gone on to a log that was no longer there, in a folder that was no longer locked.

## The cause

The HTTP server waits five seconds for requests, and then hangs up without waiting for their handlers. A draft may take minutes.

## The fix

Closing the store ends the draft at its next step, turns away the writes that wait for it, and waits for them to leave. None of them is made.

## What it cost

Stopping waits for one more step. A slow Redis transaction still delays the stop until it is over, since that server waits for its sessions.

## The test

`TestClosingTheStoreEndsASlowWriteFirst` in `internal/storage/store`.
