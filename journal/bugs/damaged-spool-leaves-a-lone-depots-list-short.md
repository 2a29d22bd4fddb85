# If damage takes lapsed values at a swarm's only depot, its list passes for whole

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination: a swarm of one, and damage between an epoch's vote and the listing of what it took.

**Found by:** a model reading the code while it fixed [the same for read errors](passing-read-error-destroys-a-lone-depots-lapsed-values.md). The kind and rank are model-labelled.

## How it showed

By reading. The values that could be read were listed, the list answered 200, and the alarm went with the next restart.

## The cause

A node deletes a damaged spool so that the next custodian leads, and a lone depot has none.

## The fix

It first makes the list owe a segment that no disk has. So the list is refused, and `list_lost` stays until an operator clears it.

## The test

`TestALoneDepotWhoseSpoolIsDamagedSaysThatItsListIsShort` in `internal/protocol/lapsed`.
