# Verify passes a folder that has lost its permit, a spool, or another depot's list

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a file that is lost whole. `verify` exits with 0 without a home's permit, a spool of lapsed values, or both files of another depot's segment.

**Found by:** a model mending `verify`. The rank is model-labelled.

## How it showed

The permit was deleted from a stopped home. The other two were found by reading.

## The cause

The superblock's inventory lists none of them, and a sound folder may lack each. A fix would add them to it.

## The test

`lab/bugs/testdata/verify-passes-a-missing-permit` stages it on a real node.
