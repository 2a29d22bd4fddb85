# A write that waited behind a slow batch was made long after its token was revoked

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took a thief who queued slow batches before the revocation, by HTTP or the Redis protocol.

**Found by:** a tester of the clients, on real nodes.

## How it showed

A token sent a slow batch, and then a delete of one of its keys, which waited. The token was revoked. Both writes were made 13 to 18 s later, and answered 200.

## The cause

The token was last checked when the body had come. The waits for memory, for the queue and for other slow writes all come after that, and a client can make them as long as it likes.

## The fix

A write carries a guard (`store/guard.go`), which checks its token each time the write is about to be staged, and so also after a slow one has been drafted.
Changes of tokens, indexes and members check it once they have their lock, which a revocation also takes. A retry or discard by filter stops with 401.
Checking only before each wait would not have done: a revocation is a short write, and overtakes the long ones in the queue.

## What it cost

One more lookup of the token for each write, while other writers wait. Ten times a second at most, that reads the swarm's tokens.

## The test

`TestAWriteIsRefusedIfItsClientLosesItsRightWhileItWaits` in `internal/storage/store`, `TestAChangeThatWaitsInTheNodeFailsOnceItsTokenIsRevoked` in `internal/server/httpapi`, and `TestAWriteThatWaitsFailsOnceItsTokenIsRevoked` in `internal/server/resp`.
