# The restore runbook's check passes at every later depot, once one disk has been declared gone

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** An operator who restored two depots from one shell, the first with a dead disk.

**Found by:** a tester who attacked the fix for [a check that passed at a stopped depot](restore-gate-passes-at-a-stopped-only-depot.md), on real nodes.

## How it showed

At the second depot, which had a write that no other had, the first line succeeded without asking the node.

## The cause

That fix had the operator set a shell variable that named no depot.

## The fix

The variable holds the depot's name.

## What it cost

Nothing.

## The test

`TestNoRunbookGivesUpTheDiskOfTheOnlyDepot` in `e2e`, and `lab/bugs/testdata/disk-gone-stays-set-for-the-next-restore` (at `ad775b05`).
