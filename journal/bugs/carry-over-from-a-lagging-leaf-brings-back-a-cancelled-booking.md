# `carry-over` from a leaf that lagged brings back a booking that its depot had cancelled

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a fork, and `carry-over` from a depot and then from another copy of its side, such as a leaf's folder.

**Found by:** a model testing the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

The depot had deleted a booking and freed a dock, so its run had nothing to write. The run from the leaf then created the booking and took the dock, and listed nothing.

## The cause

A run left a mark only where it wrote or listed something. So nothing told the next run that a value had been carried over by being left out.

## The fix

**A copy speaks only for the changes that no earlier one had.** Each run records its copy's clock. A key is passed over if one earlier copy had every change to it, deletes included. If the later copy has changed a key and also shows a write that the earlier one had undone, it is listed.

A copy that has folded changes which the earlier one lacked cannot tell which keys those touched. Its differences from a mark are still listed, so the runbook says to begin with the depot.

It costs one small document for each copy, and one more read for a key that differs. That is on no path of writes, merges or rejoins, and was not timed. A run from a new copy now always writes that record, so the runbook's test compares all other documents and the quarantine, in place of the digest.

## The test

`TestACopyThatLaggedSpeaksOnlyForItsOwnWrites`, in `internal/cli`.
`lab/bugs/testdata/carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking` stages it on real nodes.
