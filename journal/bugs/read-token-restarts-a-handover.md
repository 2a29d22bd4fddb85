# Any token that may read could make a node ask the swarm to confirm its data, as often as it liked

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took a client with a `read` token, even one that is limited to a prefix, calling `/v1/status?confirm=true`.

## How it showed

Such a call was answered 200. Each one makes the node forget what other depots have said about its lists of superseded values, and ask them again over its link. So a stream of them could keep an operator's `status --wait` from ending.

## The cause

The parameter was added to a route that needs only the `read` role.

## The fix

`confirm=true` needs the `admin` role.

## What it cost

`tideline status --wait` needs an `admin` token too, unless the swarm has one depot. With a lesser one it ends with 403.

## The test

`TestOnlyAnAdminHasAHandoverConfirmed` in `internal/server/httpapi`.
