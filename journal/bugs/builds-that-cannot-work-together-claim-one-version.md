# Builds that could not work together claimed the same versions, and no test noticed a change to the merge

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** Anyone who ran two different builds of the unreleased 0.2.0 in one swarm, or restored one's backup with the other.

## How it showed

Two builds both said protocol 6 and format 5. They linked, dropped the link for malformed bytes, and blamed each other's memory and disks. Builds that differed only in the merge showed different documents, with no alarm.

## The cause

`scripts/update-golden` rewrote the golden files whether or not a version had been raised, and those files held too few kinds of history to pin the rules of the merge.

## The fix

This build speaks only protocol 7 and format 6. It refuses an earlier build's links, folders and backups by their version, and changes nothing in them.
Each golden file of a shared format now begins with its version, and cannot be renewed with a changed sample until that has moved. A new one pins what every saved tale, and a thousand drawn ones, fold into.

A review changed two rules of the merge, and each was refused. It also found that a sample whose name changed passed for a new one, which is now refused too.

## What it cost

A swarm of an earlier build cannot be upgraded one depot at a time. It must move [by an export and an import](../../docs/runbooks/upgrade.md#from-a-build-before-020), which leaves its conflicts and quarantine behind.

## The test

`TestASharedFormatChangesOnlyWithItsVersion` in `lab/golden`, and `TestGoldenFolds` in `lab/sim`. The reproduction builds two earlier commits and tries this one against them.
