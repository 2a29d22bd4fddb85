# The restore runbook's check succeeds if the depot's node is not answering

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot with a sound disk whose node was stopped, or was asked with a wrong address or token. Its writes since the backup were left only in `data.old`.

**Found by:** a tester who attacked the fix for [the restore of an only depot](restore-runbook-gives-up-the-only-depots-disk.md), on real nodes.

## How it showed

The runbook's first line, which is to fail while anything exists only on that disk, exited with 0 at a stopped depot that had such a write.

## The cause

The line took any node that did not answer for one whose disk had gone.

## The fix

It now fails then, unless the operator says that the disk is gone.

## What it cost

One more word for the operator to type.

## The test

`TestNoRunbookGivesUpTheDiskOfTheOnlyDepot` in `e2e`, and `lab/bugs/testdata/restore-gate-passes-at-a-stopped-only-depot` (at `ad775b05`).
