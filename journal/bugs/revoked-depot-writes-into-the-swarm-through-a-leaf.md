# A depot whose certificate every depot knows to be revoked still gets writes, and a new admin token, into the swarm through a leaf

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes only plain use. After every depot has the revocation of its certificate, a stolen depot that is a leaf's upstream still gets a document and a new admin token into the whole swarm in about 10 s, since the leaf takes its update and hands it back to the next upstream.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: A2, docs/security.md#between-depots: a revoked certificate has its links closed, and only the writes already received stay.
  The stated exception is a depot that is cut off, restored or joining. The leaf here is none of those.
What a user does: revokes the certificate of a stolen depot that is still running, and is a ship's upstream. Once every other depot
  has that, and the stolen one has its alarm, a client of the stolen depot writes a document and makes a swarm-wide admin token.
Expected: neither reaches the swarm. Got: both do, and the token is an admin at every depot.

Control: the ship's upstreams are the two other depots.
Shown in 5 of 5 runs.

## The cause

a depot that knows that it is shut out keeps its leaves' links, and goes on feeding them (internal/replica/members.go,
  rosterChanged, looks only at the far end; upstream.go, feeding.Epoch). The leaf applies an update from an upstream that is not
  current, even one that has that upstream's own revocation. It then moves on, and hands the next upstream whatever that
  lacks (internal/replica/leaf.go, handingBack.Own), though both ends know of the revocation by then.

## The fix

A depot that knows that it is shut out turns its leaves away. That alone would pass the script, but not if the depot is kept from hearing. So a leaf also notes who has fed it, is told of bans before it hands anything in, and drops what a barred upstream may have given it.
[Journal 390](../390-a-leaf-and-a-revocation.md) has the options and the cost. [One way in is still open](revoked-depots-documents-get-in-through-a-leaf-that-edits-one.md).

## The test

`TestALeafCarriesNothingForADepotThatIsShutOut` and `TestALeafRemembersABanThatNoUpdateHasBrought` in `lab/leafsim`.
`lab/bugs/testdata/revoked-depot-writes-into-the-swarm-through-a-leaf` stages it on real nodes.
