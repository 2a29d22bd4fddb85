# A backup left out every superseded value, even those that its own depot showed as conflicts

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who relied on a backup after losing a depot and its keeper, or after discarding superseded values by mistake.

## How it showed

A depot showed a conflict, and its backup passed `tideline verify`. Restored, it showed no conflict and listed nothing.

## The cause

A backup was the store's view alone, and the lists lie beside the store.

## The fix

After the view, the node writes every depot's list, each from the nearest depot that has it whole. So one backup still covers the swarm. If no depot in touch has some list, the backup records that, and `backup`, `verify` and `restore` all warn.
A restore stores the lists as copies before it writes the superblock. The node that starts there takes its own depot's into its list, and tells the swarm of the others, so an owner that has lost its own can fetch it back.

## What it cost

A backup has format 2. Taking one brings every other depot's list over the node's link, 32 at a time. A restored depot keeps those copies for up to 30 days. A value that was discarded after the backup may be listed again.

## The test

`TestOneBackupHasEveryDepotsSupersededValues` in `internal/daemon/node`. It now starts the restored node with `--join-without-majority`, since such a node no longer serves by itself.

At first a node whose own list could not be read took no backup at all; it now takes one, which says that it lacks that list.
A review saw the changed reproduction fail on the old code, and added `TestABackupAtAnotherDepotBringsBackAListThatHasGone`, which passed at once.
