# A write that waits for a zone's home is sent again, and granted, long after its token has been revoked

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination. A forwarded write that waits for a moving zone is resent and granted 20 s after its token was revoked at that depot.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: A6 (docs/api.md#access): revoking a token "fails its requests that are still arriving or waiting".

What a user does: a client sends a write with a long ?wait= while its zone is moving, so the depot holds it and asks again ten times a second. An admin revokes
the client's token at that same depot. The move ends over ten seconds later.
Expected: the write fails, and nothing is written.
Got: 200, and the document is there, though a new request with that token had been getting 401. In the control the token is revoked just before the write.

## The cause

internal/daemon/node/homes.go, Node.Forward, hands the edits to Homes.ForwardWrite without the request's guard (store.GuardOf), so
internal/replica/home/forward.go, Homes.send, goes on sending them. GetAtHome is written in the same way.

Shown in 3 runs of 3.

## The fix

A forwarded write or read asks its request's guard before each further sending. If an earlier one may have been granted, the answer is still 504.

## The test

`TestAWriteThatFollowsItsZoneAsksItsGuardAgain` in `lab/zonesim`.
`lab/bugs/testdata/revoked-token-is-granted-a-write-that-waited-for-its-home` stages it on real nodes.
It first made the move slow by a leaf's long pace. That [no longer slows one](zone-moved-to-a-leaf-is-shut-for-its-pace.md), so it now uses a backlog on a thin link.
