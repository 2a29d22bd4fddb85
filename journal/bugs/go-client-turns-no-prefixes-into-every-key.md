# The Go client turned an empty list of prefixes into a token for every key

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took a program that made tokens from a list of prefixes that could be empty.

**Found by:** a tester of the clients, on real nodes.

## How it showed

The API refuses `"prefixes": []`. The same list in `IssueToken` gave a token that read and deleted any key. So did `"prefixes": null` over HTTP.

## The cause

The client left an empty list out of its request, and the node took `null` to mean left out.

## The fix

The client sends an empty list, and the node refuses `null` as a batch does. In Go, a nil slice still means that no limit was asked for.

## What it cost

A client that sent `null` for a token without limits must leave the member out.

## The test

`TestNoPrefixesAreNotEveryKey` in `internal/server/httpapi`.
