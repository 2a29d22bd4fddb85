# After one more restart, vouching made a voter sure although it had forgotten a vote

**Status:** fixed

**Rank:** 1, broken promise

**Exposed:** It took damage to a vote file or to an accepted snapshot, a restart, and then a vouch for that depot in the same epoch.

## How it showed
A voter gave up its accept of [a candidate that it had lost](damaged-candidate-stops-compaction-for-good.md), restarted, and was vouched for. Its votes were then sure, so it could make a majority with voters that had never seen that candidate.
The same followed a damaged vote file, once a new vote had replaced it. We showed the sure vote, and did not stage the fork that it allows.

## The cause
That the voter had forgotten was kept only in memory. The operator had no way to know, since the disk had never been restored and the alarm had gone.

## The fix
The vote file records the last epoch in which the disk is known to have forgotten a vote. Vouching has no effect on it in that epoch. It still becomes sure by a new term.

## What it cost
One more number in the vote file.

## The test
`TestVouchingNeverMakesAVoterSureThatHasGivenUpItsAccept` and `TestVouchingNeverMakesALostVoteSure` in `internal/protocol/compact`.
