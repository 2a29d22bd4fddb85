# A home that has restarted while cut off refuses `EXPIREAT` with a time long past

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

`EXPIREAT KEY 1` got an error, and the hold stayed.

## The cause

[The refusal](fast-clock-still-turns-expireat-into-a-delete-in-a-zone.md) did not ask the epoch's time, as other keys do.

## The fix

Both go by one time that has surely passed.

## The test

`lab/bugs/testdata/cut-off-home-refuses-an-expireat-that-its-epoch-shows-to-have-passed` stages it on real nodes.
