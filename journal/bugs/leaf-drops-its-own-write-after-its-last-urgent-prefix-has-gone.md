# A leaf with a sound disk silently loses a plain write of its own, if it gave up --urgent at an upstream that then dies and is removed

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a restart without --urgent in the seconds before a cut-off upstream notices; that depot then dies, and is removed.
Promise: B1, L1, L12: a leaf keeps every write through any loss of its upstream, and a change of urgent prefixes loses none.
Expected: the write reaches the swarm, as on f4a07a2b. Got: 404 everywhere, no entry and no alarm.

Control: the ship restarts with its prefix.

## The cause

bc1fd72f with 431ca662. handOver (internal/daemon/urgent/change.go) deletes the lane once one depot has its writes, since a bulk with
  every key could hand them back. But to the bulk they are another writer's, so tendSources (internal/replica/bans.go) drops them.

## The fix

The leaf hands the changes back, and drops none, if any is by a writer with its own name. [Journal 390](../390-a-leaf-and-a-revocation.md) has what that gives up. It costs one scan of the overlay.

## The test

`TestALeafHandsBackWhatItsWritesNeedFromARemovedUpstream` in `lab/leafsim`.
`lab/bugs/testdata/leaf-drops-its-own-write-after-its-last-urgent-prefix-has-gone` stages it on real nodes.
