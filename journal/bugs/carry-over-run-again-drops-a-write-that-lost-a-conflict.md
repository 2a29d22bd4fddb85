# `carry-over`, run again, drops a late depot's write that lost a conflict

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a fork, and a depot that joins the forked side between two runs.

**Found by:** a model testing the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

The late depot's patch showed as a conflict on the forked side. The second run printed nothing, and the runbook's next step moves the only folders that had it aside.

## The cause

For a key with a mark, the run threw its conflicts away. A write that loses changes neither the version nor the document.

## The fix

Conflicts are listed whatever the key's mark says. Each gets a mark of its own, as other values that were set aside do, so a settled one is not listed again. That costs one write for each conflict.

## The test

`TestAConflictOnAKeyThatWasCarriedOverIsListedOnce`, in `internal/cli`.
`lab/bugs/testdata/carry-over-run-again-drops-a-write-that-lost-a-conflict` stages it on real nodes.
