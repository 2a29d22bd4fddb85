# A compaction on a slow link failed with `no_quorum`, and an alarm blamed sound disks

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It happened when a depot was asked to compact while its backlog needed over a minute to leave it.

## How it showed
All three voters were in touch, and two were fetching the candidate, when the request was refused.

## The cause
A voter reported progress while it folded, but not while it fetched, so the ballot looked dead.

## The fix
A fetch that is getting further counts as progress. A request that is given up although a quorum has promised answers `unavailable`, and says why.

## What it cost
Nothing.

## The test
`TestARequestOutlastsVotersThatFetchSlowly` and `TestSwarmGivesUpWhenNobodyCanBuild` in `internal/protocol/compact`.

A review saw the test fail without the fix, and found no fault in reading it.
