# A partial leaf silently loses half of its put of a document with a ttl, if it patches that afterwards and its upstream is lost

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an upstream that is cut off, and then lost.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

The leaf put {"ship": "Bea", "state": "moored"}, and patched another field. Every node ended with Ada, and nothing was listed.

## The cause

The patch's Touch replaced the put's, and [a Touch with a lifetime did not count](patch-of-a-hold-keeps-a-partial-leaf-offline-while-its-old-upstream-is-away.md).

## The fix

[That of a field written again](partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again.md) covers it, from format 11 on: the later Touch goes on naming what the put left alone.

## The test

The second case of `TestAPartialLeafsPutIsNotLostBehindLaterRows` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-loses-half-of-its-put-of-a-hold-that-it-then-patches` stages it on real nodes.
