# After a homecoming, a watch never hears that a key's reads have come to name a released claim, at a depot that restarted in the outage

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a claim that is made and released in an outage and loses, a restart of its depot, and a homecoming.
Promise: W6, a watch reports every change of value, conflicts or quarantine, or says reset.

Expected: a client that reads the key at each change or reset ends with what a read shows. Got: its last read has quarantined = [],
since the list is filled some seconds after the reset, and no event follows. A read then has the released claim's id.

With --control the claim is still held, so it stays in the quarantine.

## The cause

aside.Node.Changed is called only when a value is settled (internal/protocol/aside/settle.go), and not when a custodian adds to the list.

## The fix

When a segment that another depot made joins a depot's own list of superseded values or released claims, that depot reads it once and tells watchers of its keys (`Aside.announce`). That alone left the reproduction failing, since a depot can be its own custodian. It then tells them as it adds the values (`lapsing.Add`).
The discard of a released claim had no event either, and now has one.

## The test

`TestAWatchHearsOfAReleasedClaimThatAnotherDepotListsAndOfItsDiscard` in `internal/daemon/lists` fails without the fix.
`lab/bugs/testdata/watch-never-hears-of-a-released-claim-after-a-restart` stages it on real nodes.
