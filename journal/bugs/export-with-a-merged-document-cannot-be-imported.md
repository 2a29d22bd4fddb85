# An export that has one document which a merge took past 1 MiB is refused by both imports

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only a swarm with a document past the size limit, which has an alarm. Nothing was lost.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

Two depots each added 600 kB to one document while apart. `export` gave no warning. `init --import` then made no swarm, which the upgrade runbook meets only once every node is stopped. `import` stopped at that batch, and left out the sound documents in it and after it.

## The cause

Both imports applied the limit for one write to a document that the store itself had made, and stopped at the first refusal.

## The fix

`export` marks such a line `"oversized"`, and says so. `init --import` takes a marked line at any size, and the new swarm has the same alarm as the old. A line without the mark is refused as before.

`import` makes ordinary writes, and the promise is that a write past a limit is refused. So it passes over such a document if the node has it already. Otherwise it imports all the others, and then fails and names it.

## What it cost

An export parses each document once more, and its lines may have one more field.

## The test

`TestAnExportWithAMergedDocumentCanBeImported` in `internal/cli`.
