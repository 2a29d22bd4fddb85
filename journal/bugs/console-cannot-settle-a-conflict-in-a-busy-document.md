# The console can no longer settle a conflict in a document whose other fields keep changing

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use, with the browser 200 ms from the node.
Promise: docs/monitoring.md#the-console, "pick among a field's rival values"; M13.

A crane's document has a conflict in "driver", and a sensor patches its "load" ten times a second. An operator picks a driver, five times.
Expected, and so with f4a07a2b: the first choice settles it. Got: each fails with "The condition ... does not hold on this node".

## The cause

947cf851 gave the choice if_match with the version of the whole document (resolve in
internal/server/console/static/conflicts.js), which any write within one round trip makes old. With --control the sensor is off.

## The fix

It tries twice with the version, and then once more with only a look at the field. In such a document, a write of that very field within the last round trip is still overwritten by the operator's choice.

## The test

The reproduction is the only test.
`lab/bugs/testdata/console-cannot-settle-a-conflict-in-a-busy-document` stages it on real nodes.
