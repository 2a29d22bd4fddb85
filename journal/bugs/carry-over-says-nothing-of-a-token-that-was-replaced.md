# `carry-over` revokes a token that the forked side replaced, and says nothing of the new one

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a fork, and a new token with an old one's name.

**Found by:** a model following the runbooks on real nodes. The kind and rank are model-labelled.

## How it showed

It printed `revoked`, and "0 to do by hand". The application had no token once the forked side had gone.

## The cause

`compareSettings` compared descriptions, and the secret's hash is in the path.

## The fix

It compares the path too. That costs nothing.

## The test

`TestATokenThatTheForkedSideReplacedIsNamed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-says-nothing-of-a-token-that-was-replaced` stages it on real nodes.
