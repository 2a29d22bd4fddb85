# Restarted voters kept proposing a snapshot that no longer existed, and compaction stood still for many minutes

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took damage to a snapshot that one voter alone had accepted, and restarts of so many voters that a quorum needed that one.

## How it showed
In a simulated history, a healed swarm did not answer a request to compact within two minutes. Its three voters had all restarted, every ballot had all their promises, and no alarm said that compaction was stalled.

## The cause
A voter [gives up a candidate that it has lost](damaged-candidate-stops-compaction-for-good.md) once an attempt has ended with no accept. An attempt counted as ended only when the vote went idle. But a restarted voter opens a ballot to get its seat back, sooner than that, and the new ballot had to propose the lost snapshot again. This went on until every voter's pause had grown long enough.

## The fix
An attempt that has used up its rescues also counts as ended when the next one begins.

## What it cost
Nothing.

## The test
`TestVotersThatAskForTheirSeatsDoNotKeepADeadCandidateAlive` in `internal/protocol/compact`. Without the fix, the voter holds on until attempt 22; with it, until attempt 3 at most. The history that showed it now compacts four seconds after the request.
