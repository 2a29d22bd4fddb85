# A home whose machine is put back from a snapshot grants a key twice, both as final

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a machine that is put back, and a request before it has met a neighbour.

**Found by:** a model reading the documents, at f4a07a2b. They admitted it, and the guard was off by default. The kind and rank are model-labelled.

## How it showed

A home granted a crane, was put back to before that, started while cut off, and granted it again.

## The cause

Nothing on the disk tells that from a restart.

## The fix

After a reboot a home grants nothing until it is current, or is vouched for: see [journal 381](../381-a-witness-outside-the-disk.md).

## The test

`TestHistoriesWithMachinesThatArePutBack` and `TestACutOffHomeWaitsAfterARebootUntilItIsVouchedForOrCurrent` in `lab/zonesim`.
