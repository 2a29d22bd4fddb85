# Verify passes a folder that has lost its permit

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a home whose file `permit` is lost whole. `verify` exited with 0, and the node's zones were closed when it started.

**Found by:** a model mending `verify`. The rank is model-labelled.

## How it showed

The permit was deleted from a stopped home.

## The cause

A sound folder may lack a permit, even while zones name its depot: a copy gives it up.

## The fix

An empty file, `permit.held`, is made after a permit and deleted before it. With that file and no permit, the folder is damaged. A home from an earlier release makes it when it starts.
A flag in the superblock was rejected, since a kill between giving a permit up and the next save would pass for damage.

The same gap for spools and other depots' lists [is still open](verify-passes-a-missing-spool.md).

## What it cost

One empty file.

## The test

`TestAPermitThatIsLostIsDamageAndOneThatIsGivenUpIsNot` in `internal/replica/home`. `lab/bugs/testdata/verify-passes-a-missing-permit` stages it on a real node.
