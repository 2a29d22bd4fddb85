# One token that is limited to a prefix could take all of a node's change feeds for eight days

**Status:** fixed

**Rank:** 3, security

**Exposed:** It takes a client that asks for the changes under 256 different prefixes.

## How it showed

After 256 requests for prefixes beneath its own, no other client could start a feed.

## The cause

A node keeps 256 feeds, and whoever asked first got them.

## The fix

Such a token may start one of the last 64 only for exactly one of its own prefixes.

## What it cost

It can have 192 feeds on narrower prefixes, where it could have 256. A token for all keys can still take all 256, but [not those of an admin](../1042-senders-packers-and-faults.md#the-faults).

## The test

`TestALimitedTokenCannotTakeEveryChangeFeed` in `internal/server/httpapi`.
