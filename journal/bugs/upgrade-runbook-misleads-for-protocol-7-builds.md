# The runbook says that builds after 63debed upgrade one depot at a time, but this build refuses their folders and links

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only a swarm on an unreleased build with protocol 7. Nothing was lost.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

A depot of a swarm on `2a06f4d` was restarted on this build, as the runbook allowed. It exited with `unknown format version 6`, and stayed down until the old build was put back.

## The cause

The oldest protocol and format were raised again before the release, and the runbook still named only the first change.

## The fix

The runbook and the changelog name those builds too, and a test ties the runbook to the oldest protocol and format. Upgrading one depot at a time is promised between releases, and none of these builds was one.

## What it cost

Such a swarm moves by an export and an import.

## The test

`TestTheUpgradeRunbookNamesTheLastBuildsThatAreRefused` in `e2e`.
