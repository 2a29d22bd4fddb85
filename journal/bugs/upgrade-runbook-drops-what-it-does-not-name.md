# The upgrade by export drops superseded values, swarm-wide tokens and indexes, and the runbook names none of them

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** Only a swarm that moved from a build before this release, by an export. The old data folders, which the runbook keeps, still have all three.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

After an upgrade from `63debed` by the runbook, a superseded value, a token and an index were gone, and were in none of the records that it has an operator keep. Also, this build rewrote the files of an old folder's list of superseded values before it refused the folder, though it says that it changes nothing.

## The cause

The runbook was older than those three. And a node opened that list before the store had looked at the folder's version.

## The fix

The runbook saves every depot's superseded values, the tokens and the indexes, and has a step that makes the last two again. They are not carried over by themselves. A node checks the folder's format before it opens anything else (`store.CheckFormat`).

## What it cost

Applications with swarm-wide tokens need new secrets after such a move.

## The test

`TestTheUpgradeRunbookSavesWhatAnExportLeavesOut` in `e2e`, and `TestAFolderOfAnotherReleaseKeepsItsListAsItWas` in `internal/daemon/node`.
