# An office's nightly `tideline backup`, of f4a07a2b, works all through the upgrade and then fails for good, and the changelog gives no step for it

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: the upgrade, and a machine that is no depot and takes the backups.
Promise: a program that follows the documents at f4a07a2b keeps working unless the changelog gives the step.

Expected: a backup, or a row under "Upgrading from `f4a07a2b`", as there is under "Upgrading from `450e2491`".
Got: exit 1, "unknown format version 10", and no file. It begins when the last member is upgraded, which may be weeks later.

With --control one depot is not upgraded.

## The cause

`backup FILE` reads the manifest to check the copy. Only the changelog can mend that. The runbook's "Run the commands with the new
release's program" is about its own loop.

## The fix

The changelog gives the step. The released program cannot be changed, and rightly refuses a copy that it cannot check.

## The test

The script reads the changelog.
`lab/bugs/testdata/nightly-backup-fails-once-the-swarm-moves-to-format-10` stages it on real nodes.
