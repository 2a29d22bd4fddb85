# `carry-over` from a leaf that lagged lists live documents as deleted

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a fork, and `carry-over` from a depot and then from another copy of its side, such as a leaf's folder.

**Found by:** a model testing the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

Each document that the depot had created since the leaf lost touch was listed as deleted, and changed again. An operator who went by that would delete it.

## The cause

Any state other than the mark's passed for a later one.

## The fix

[A copy speaks only for the changes that no earlier one had](carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking.md). A mark also names the changes that created its document, and a copy that lacks those has not deleted it. One older test had expected such a listing, of a value from before the fork, and now expects none.

## The test

`TestACopyThatLaggedSpeaksOnlyForItsOwnWrites` and `TestACopyThatNeverHadADocumentDoesNotCallItDeleted`, in `internal/cli`.
`lab/bugs/testdata/carry-over-from-a-lagging-leaf-lists-live-documents-as-deleted` stages it on real nodes.
