# A partial leaf's feed says that a live document is deleted for good, if its key had been deleted before

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a key that is deleted and used again within one epoch, and an upstream that is then cut off from the other depots.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The leaf moved on, and dropped the second document. The sink's row went at once, and came back without its note.

## The cause

The leaf vouched for any delete that it held, though that was of the key's earlier document.

## The fix

A leaf that drops changes has its feeds compare all their rows. At a partial leaf, no delete that such a comparison finds is `for_good`.
It also compares them after a restart or an epoch, so the sink waits longer for the deletes that it first reads then: 45 s, and until the leaf is current.

## The test

`lab/bugs/testdata/partial-leaf-vouches-for-an-older-delete` stages it on real nodes.
