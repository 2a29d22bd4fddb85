# A depot that had forked turned clients away for good, so its writes could not be exported

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a depot that had forked from its swarm, and then met it again. It was never in a release.

## How it showed
The depot stayed `joining`, even with `--join-without-majority`.

## The cause
The swarm showed it writes of its own that it lacked, so it [joined again](old-disk-answers-before-it-has-caught-up.md), but it refuses the epochs that hold them. The waiver applied only to a node with no neighbour, or with one to catch up with.

## The fix
The waiver applies whenever no neighbour is on the newest epoch that the node accepts.

## What it cost
Nothing.

## The test
`TestADepotThatHasForkedCanBeLetInToExportItsWrites` in `internal/replica`.
