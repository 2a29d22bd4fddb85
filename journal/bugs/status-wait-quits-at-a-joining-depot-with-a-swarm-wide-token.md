# `status --wait` gave up at a depot that was joining, if the token was swarm-wide

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took an operator whose token is swarm-wide, at a new depot or one with a new disk.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

The command exited with 5 after 3 s, and advised `status --wait`.

## The cause

A node that is joining cannot check such a token, and answers 503 `joining`. The command took that for a final error.

## The fix

It goes on waiting after `joining` and `repairing`.

## What it cost

Nothing.

## The test

`TestStatusWaitsForANodeThatCannotYetCheckItsToken` in `internal/cli`.
