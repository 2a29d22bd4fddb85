# Verify passes a folder that has lost a spool, or its copy of another depot's list

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a file that is lost whole. `verify` exits with 0 without a spool of lapsed values, or a segment of another depot's list. Other depots have the same values.

**Found by:** a model mending `verify`, by reading. The rank is model-labelled.

## How it showed

A keeper was stopped, and its copy of another depot's list was deleted.

## The cause

A sound folder may lack each, since it may have yet to fetch it. Nothing records that it had.

## What is left to try

A witness beside each file, [as a permit has](verify-passes-a-missing-permit.md), would go with the file when a whole directory is lost. A list that is written at a clean stop would say nothing after a kill.
A whole fix lists them in the superblock, and deletes none before a save has unlisted it. None of the three was built.

## The test

`lab/bugs/testdata/verify-passes-a-missing-spool` stages it on real nodes, and is expected to fail.
