# A partial leaf that has only patched a document with a deadline stays offline for as long as its old upstream is away

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** No release has it.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Beside a healthy upstream, the leaf took no updates, and every claim got 503. If the old upstream had been removed, the leaf listed its later values as `recovered`.

## The cause

A regression of [the fix for puts](partial-leaf-loses-half-of-its-put-with-its-upstream.md). `State.LeftTo` took any Touch for a put's, but a patch leaves one to accept a deadline.

## The fix

Such a Touch does not count. It may have taken the place of a put's, which was [fixed later](partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again.md).

## The test

`TestAPartialLeafDoesNotWaitBecauseItHasPatchedAHold` in `lab/leafsim`.
`lab/bugs/testdata/patch-of-a-hold-keeps-a-partial-leaf-offline-while-its-old-upstream-is-away` stages it on real nodes.
