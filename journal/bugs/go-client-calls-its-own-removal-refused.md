# After a lost answer, the Go client reported a revocation that took effect as refused

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a lost answer to the removal of a token, an index, a member or a loss.

**Found by:** a tester of the clients, by reading.

## How it showed

`RevokeToken` revoked the token, lost the answer, sent the request again, and returned `not_found`. The package promises that a refusal has changed nothing.

## The cause

These requests have no idempotency key, and the client passed on the last attempt's refusal as if it had been the only one.

## The fix

A `not_found` on a later attempt at such a removal is returned as an error of unknown outcome, which says what the node now answers. It is not turned into a success, since the name may have been misspelt.

## What it cost

Nothing.

## The test

`TestARemovalThatTookEffectIsNotReportedAsRefused` in `client`.
