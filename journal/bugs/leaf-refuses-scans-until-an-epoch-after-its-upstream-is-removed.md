# A leaf that has edited a document of a dead, removed upstream refuses that key and every scan over it until the next epoch

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an upstream that dies with a creation that only its leaf has, and is removed; the leaf has edited that document.
Promise: B7, L3: a leaf always shows its own writes. docs/security.md allows `repairing` only while it fetches the rest again.
Expected: scans work, and the edit shows or is listed. Got: 503 `repairing`, which blames damage on disk, while the leaf is current
  and has no alarm. An epoch ends it, which can be an hour away. f4a07a2b hands the document back.

Control: the port is not removed.

## The cause

bc1fd72f. DropOthers takes the creation from under the leaf's edit. It is partial-leaf-refuses-its-edit-of-a-dead-upstreams-document,
  now at leaves with every key.

## The fix

The leaf hands the changes back, and drops none, if one of its edits or claims builds on any. [Journal 390](../390-a-leaf-and-a-revocation.md) has what that gives up. It costs one scan of the overlay.

## The test

`TestALeafHandsBackWhatItsWritesNeedFromARemovedUpstream` in `lab/leafsim`.
`lab/bugs/testdata/leaf-refuses-scans-until-an-epoch-after-its-upstream-is-removed` stages it on real nodes.
