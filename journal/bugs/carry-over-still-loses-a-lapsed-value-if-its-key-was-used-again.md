# `carry-over` loses the value of a document that expired on the forked side, if its key was used again there

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a fork in which an older document expired.

**Found by:** a model testing fixes of `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

The step was `patched`, and the old value was then in no list.

## The cause

[The fix for expiries](carry-over-turns-an-expiry-into-a-delete-and-keeps-no-lapsed-value.md) looked only at keys that were left empty.

## The fix

By [the same rule](carry-over-gives-away-a-hold-that-the-kept-side-had-renewed.md), the old document stays and the new one is listed.

## The test

`TestAKeyThatTheForkedSideUsedAgainAfterAnExpiryIsListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-still-loses-a-lapsed-value-if-its-key-was-used-again` stages it on real nodes.
