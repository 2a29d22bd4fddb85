# An upgrade by export lets a revoked credential in again

**Status:** fixed

**Rank:** 2, security

**Exposed:** Any swarm that had revoked a credential, and moved by an export as the runbook said.

**Found by:** a tester of the operator's tools, on real nodes, at `6b3581b`.

## How it showed

A credential was stolen, renewed and revoked. The swarm then moved to a new build by an export and an import. The thief's node joined with an empty folder, and read all the data.

## The cause

The move kept the authority and dropped the roster, which holds the revocations. The runbook said to revoke them again, but no command listed them, and the renewal had overwritten the file with the old serial number.

## The fix

[The runbook](../../docs/runbooks/upgrade.md#from-a-build-before-020) now makes a new authority, and enrolls only the depots that have not been removed. No old credential lets anybody in, whatever the operator remembers.
A list of revocations alone would not have done, since the builds that are being left cannot give one.

## What it cost

The move puts a new credential on every depot, which it had to visit anyway.

## The test

`TestTheUpgradeRunbookLeavesNothingOfTheOldSwarmInTheSettings` in `e2e` checks the page's words. `lab/bugs/testdata/upgrade-by-export-readmits-a-revoked-credential` (at `ad775b05`) takes those steps on real nodes, and starts the thief's.
