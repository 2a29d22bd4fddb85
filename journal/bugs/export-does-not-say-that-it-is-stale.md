# `export` gave no sign that its node was stale

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took an export at a depot that was cut off or catching up. The file then lacked others' writes, with no warning.

**Found by:** a tester of the operator's tools, by reading.

## How it showed

`scan` at such a depot says that its view is stale. `export` and `conflicts` said nothing. Nor did `scan` or `query`, if the node turned stale after the first page.

## The cause

The first two read through a helper of the Go client that drops each page's view, and the others looked only at the first.

## The fix

All four now say so on standard error, once, if any page is stale. Like every such note, it is left out with `--json`.

## What it cost

Nothing.

## The test

`TestAListSaysOnceIfAnyOfItsPagesIsStale` in `internal/cli`.
