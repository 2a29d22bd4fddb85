# A leaf with every key silently drops a final grant that it had acknowledged, once the dead home is removed

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a port that is cut off with its ship, dies, and is removed (as a take-over requires) before the ship links elsewhere.
Promise: B1, L1 and L3: a leaf keeps and shows every write that it acknowledges, through any loss of its upstream. H14: a late grant is quarantined.
  H2 excepts a take-over and a lost disk, and docs/security.md says that a leaf drops "all but its own". This is its own client's write.
Expected: the booking lands or is listed, as on f4a07a2b, where it lands. Got: a fresh 404 aboard, no entry anywhere, and no alarm.

Control: the port is not removed.

## The cause

bc1fd72f. tendSources (internal/replica/bans.go) calls DropOthers, and a grant is the home's change. Only the log says so.

## The fix

The leaf hands the changes back, and drops none, if any is a grant. [Journal 390](../390-a-leaf-and-a-revocation.md) has what that gives up. It costs one scan of the overlay.

## The test

`TestALeafHandsBackWhatItsWritesNeedFromARemovedUpstream` in `lab/leafsim`.
`lab/bugs/testdata/leaf-drops-its-acknowledged-grant-when-the-home-is-removed` stages it on real nodes.
