# A lone depot that revoked an unused credential waited for that depot for ever

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** Only builds that let a credential be revoked before its depot had joined, in a swarm of one. No release did.

## How it showed

After such a revocation, the depot counted all its writes as unshared. Restored from a backup, it answered `joining` and never served.

## The cause

The revocation puts the name on the roster. Two copies of the question whether a depot is the only one took that listing for another depot.

## The fix

There is one copy, and it counts only depots that have joined.

## What it cost

Nothing.

## The test

`TestRevokingAnUnusedCredentialLeavesALoneDepotAlone` in `internal/replica`.
