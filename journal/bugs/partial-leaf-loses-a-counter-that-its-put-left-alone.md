# A partial leaf's put loses the value of a counter that it left as it was, if the increments are lost with its upstream

**Status:** open

**Rank:** 2, lost data

**Exposed:** The upstream must add to a counter, send that to no other depot, and die, and the leaf's client must put the document with that number unchanged. A full leaf meets it only if the upstream is revoked.

**Found by:** the developer of [the fix for plain values](partial-leaf-loses-half-of-its-put-with-its-upstream.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

`Change.Restate` passes over counters, since a copy of the increments would count twice if they turned up. By the code, it also leaves the upstream's removal of a deadline, and its delete of an earlier document. Nor does it run while the leaf is damaged.

## What could be done

Nothing has been tried. The leaf could set the counter to what it shows, which would also take those increments if they came.

## The test

`lab/bugs/testdata/partial-leaf-loses-a-counter-that-its-put-left-alone` is expected to fail.
