# While the swarm's tokens could not be read, a port that had been idle honoured one that was revoked long before

**Status:** fixed

**Rank:** 3, security

**Exposed:** It takes damage to the document of tokens, at a node whose HTTP or Redis port has had no request with such a token since the revocation.

## How it showed

A token was revoked, and a minute later the tokens became unreadable. The revoked one was accepted.

## The cause

Each port falls back on the tokens that it last read, and read them only when a client asked.

## The fix

Each port now reads them every second, once it has been shown one.

## What it cost

One small read a second. A revocation that arrives while the tokens are unreadable still takes effect only once they are repaired.

## The test

`TestDamageDoesNotBringBackATokenThatWasRevokedWhileNobodyAsked` in `internal/server/token`.
