# A request that was begun before its token was revoked could still take effect

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a thief who keeps a request open, by sending its body slowly or by `Tideline-After`.

## How it showed

An admin token began a request for a new token, was revoked, and then sent the body. It got the new token. A put and a read went through in the same way.

## The cause

Most routes checked the token only when the headers arrived, and a body may take two minutes.

## The fix

The token is checked again after the body has come, after a wait for a change, before a read is answered, and before each piece of a watch or a backup.

## What it cost

One or two more lookups of the token for each request.

## The test

`TestARequestThatWasBegunWithATokenFailsOnceThatIsRevoked` in `internal/server/httpapi`.
