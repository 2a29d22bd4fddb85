# A partial leaf answers `repairing` for its own edit, and for scans, if the document's creation died with its upstream

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** The upstream must create a document, send it to no other depot, and die or be cut off. It lasts until that returns, or until the next epoch lists the edit. Nothing is lost.

**Found by:** a model reading the documents against the promises, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The leaf moved to another upstream, dropped the creation after 20 s, and answered 503.

## The cause

The leaf has only some rows of another's changes, so it cannot hand them back, and its edit waits for a creation that nobody has.

## What was weighed

The leaf could [pledge](../391-a-partial-leafs-pledges.md) what its plain writes rest on. That was weighed and not built: the death of one upstream would then stop all of a ship's updates and claims until an operator removed it, which is worse than one document's 503.

## The fix

Before the new upstream has the leaf drop anything, it looks whether one of the leaf's writes waits. If so it makes an epoch, as a depot does after damage. The update that takes the creation then also lists the edit.

It costs one epoch, and the leaf stays stale while that is made, for two minutes at most. An edit that the leaf makes after that epoch's cut is refused until the next, which the upstream now asks for too.

## The test

`TestAPartialLeafDropsWhatItsUpstreamAloneHad` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-refuses-its-edit-of-a-dead-upstreams-document` stages it on real nodes.
