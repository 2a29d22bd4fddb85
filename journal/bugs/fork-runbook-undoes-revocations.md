# The fork runbook silently undoes the forked side's revocations and removals

**Status:** fixed

**Rank:** 3, security

**Exposed:** A swarm that forked, and whose operator shut anything out on the forked side before the repair.

**Found by:** a tester of the operator's tools, on real nodes, at `6b3581b`.

## How it showed

A token was revoked and a stolen name was barred on the forked side, each with a 200. After the runbook the token worked again, and the name was free.

## The cause

The runbook carried over an export, which has only documents, and then emptied that side's disks. No command listed the certificates that had been revoked.

## The fix

The status now lists `revoked`. The runbook saves that, the members, the tokens and the indexes, and shuts out on the kept side all that the forked side had shut out.
A token that was revoked and made again under one name cannot be told from the old one by its listing, so the page has the operator revoke that by hand.

## What it cost

A few more commands. The first version [revoked too many tokens](fork-runbook-revokes-tokens-made-before-the-fork.md).

## The test

`TestRunbooks/fork.md` in `e2e` runs the page, and now checks a token, a name and a serial number. `TestEveryDepotListsTheRevokedSerialNumbers` is in `internal/replica`, and `lab/bugs/testdata/fork-runbook-undoes-revocations` (at `ad775b05`) runs the page's own commands.
