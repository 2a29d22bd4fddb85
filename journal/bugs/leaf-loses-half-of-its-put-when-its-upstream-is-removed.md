# A full leaf silently loses half of an acknowledged put when its dead upstream is removed, and every node shows a document that nobody wrote

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (an upstream is cut off from the other depots and dies, and is removed before the leaf links again).
Promise: B1, B7, L1 and L3: a leaf keeps and shows every write that it acknowledges, through any loss of its upstream.
The berth is Ada's. The upstream gives it to Bea. The leaf's client puts {"ship": "Bea", "state": "moored"}, and gets 200.
Expected: that document. Got: {"ship": "Ada", "state": "moored"} at the leaf and in the swarm, with nothing listed and no alarm.

With --control the upstream writes another value, so that the put changes both fields.

## The cause

f680fb0a is incomplete, and f4a07a2b is right. A put leaves out the fields that it does not change (crdt.State.RestsOn). replica/bans.go, mayNeed, asks only
whether an own entry is guarded or has a stray incarnation, and not whether it rests on a stray value, so the leaf drops the only copy of "Bea".

## The fix

The leaf hands back a removed depot's changes if any is to a document that it has written too. If the depot was revoked, it does so only if its own write came later.

## The test

`TestALeafsPutOutlivesTheChangesThatItLeftAlone` in `lab/leafsim`.
`lab/bugs/testdata/leaf-loses-half-of-its-put-when-its-upstream-is-removed` stages it on real nodes.
