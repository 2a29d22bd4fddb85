# `carry-over` writes over a hold that the kept side had renewed, if it had expired on the forked side and was claimed there

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a fork that outlasted a hold's `ttl`.

**Found by:** a model testing fixes of `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

Two ships had been granted one berth. The first's live hold was then in no document or list, and the second's claim had its deadline.

## The cause

A document that the forked side had made anew was merged field by field, and the kept side's deadline objected only to another deadline.

## The fix

A key that the forked side has used again is listed, if its old document expired there or the kept side has changed its deadline. That costs nothing.

## The test

`TestAKeyThatTheForkedSideUsedAgainAfterAnExpiryIsListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-gives-away-a-hold-that-the-kept-side-had-renewed` stages it on real nodes.
