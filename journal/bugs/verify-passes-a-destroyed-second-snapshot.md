# `verify` calls a lone depot's folder sound although every byte of its snapshot's second copy is wrong

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (one damaged file).
Promise: BK4, `verify` exits with 7 for any file that is damaged, missing or short, but for SPARE, time, time.2, traffic and origin (docs/formats/rules-tools.md).
What a user does: stops a depot that is the whole swarm, whose snapshots/*.pack.twin is damaged, and runs `verify`.
Expected: exit 7. That file is the only other copy of the documents (D17).
Got: "snapshot ok", "is sound", exit 0. So too if it, or the index's twin, is missing, empty or cut short.

With --control the first copy is damaged instead.

## The cause

internal/storage/store/inspect.go, inspectSnapshot, opens only the first copy.

## The fix

It compares each file of the snapshot with its second copy, and wants one for every pack once the index has one. A folder with no second copies at all passes, since a full disk leaves none either.

## The test

`TestVerifyReadsALoneDepotsSecondSnapshot` in `internal/cli`.
`lab/bugs/testdata/verify-passes-a-destroyed-second-snapshot` stages it on real nodes.
