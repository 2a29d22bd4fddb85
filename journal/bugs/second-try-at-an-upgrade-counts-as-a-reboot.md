# A depot that has gone back to f4a07a2b and is upgraded again says that it has rebooted, and a cut-off home grants nothing

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: the runbook's "Going back", and a second upgrade while cut off, with no reboot between.
Promise: docs/deploying.md#after-a-reboot: "A restart of the process does not wait"; U4; a home that is cut off goes on granting (docs/homes.md).

Expected: the cut-off home grants, as after an upgrade at the first try.
Got: 503 home_closed until it is back in touch or vouched for. Nothing was rebooted or put back.

With --control the upgrade takes one try.

## The cause

a8fcf7eb. traceOrigin (internal/daemon/node/origin.go) lets an older release's folder pass only once in a boot. Only journal 381 says so; the runbook and the changelog do not.

## The fix

An older release's folder passes if that release has started on it since the boot, and since any earlier upgrade. A disk that is put back to before an upgrade still does not.

## The test

`TestWhatAStartMakesOfItsFolder` in `internal/daemon/node`.
`lab/bugs/testdata/second-try-at-an-upgrade-counts-as-a-reboot` stages it on real nodes.
