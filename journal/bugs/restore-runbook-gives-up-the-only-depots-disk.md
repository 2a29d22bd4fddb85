# The runbooks took `status --wait` at a swarm's only depot for leave to give up its disk

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a swarm of one depot, restored from an older backup or given an empty disk. The writes were still in the folder that had been moved aside, until somebody deleted that.

**Found by:** a tester's lead.

## How it showed

At the only depot `status --wait` exits with 0 at once, though its `only here` says `everything`. Both runbooks said that nothing then exists only there, and went on to replace the folder.

## The cause

The command has two uses: to wait for a node that is starting, and to hand over a disk. With no other depot, it serves the first.

## The fix

The step in both runbooks now fails if the status says `alone`, and they say to take a new backup. The command is as it was, since scripts that start one node rely on it.

## What it cost

Those steps need `jq`.

## The test

`TestNoRunbookGivesUpTheDiskOfTheOnlyDepot` in `e2e` runs each step against a real node.
