# An export and an import took away deadlines, so holds never expired

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It happened to every document with a time to live that was exported and imported.

## How it showed
A hold of five seconds was exported and imported. It never expired, and a claim on it got 412.

## The cause
An export printed only the key and the document, and a put with no `ttl` takes any deadline away.

## The fix
A line now has `"expires"` if its document has a deadline. `init --import` keeps it exactly, and `import` sends the time that is left. Both skip a line whose deadline has passed.

A review found that the runbook for upgrades had the old program make the export, which would still have dropped the deadlines. It now says to use the new one.
It also found that `import` went by the clock of its own machine: a fast one skipped live documents, and a slow one made holds outlast their deadlines. It now asks the node for the time.

## What it cost
The status has a new field, `time`. A deadline moves by a round trip to the node, and by the time that a batch takes to arrive.

## The test
`TestExportAndImportKeepDeadlines` and `TestAnImportGoesByTheNodesTime` in `internal/cli`, and `TestTheFirstImportKeepsDeadlines` in `internal/daemon/node`.
