# If the only copy of an accepted candidate was damaged, the swarm never compacted again

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took damage to a snapshot that one voter alone had accepted, in a swarm whose quorum needed that voter.

## How it showed
With all three voters in touch, every compaction failed, and writes that waited for the vote stayed stranded.

## The cause
The voter's promise carried its accept, so every ballot had to propose a snapshot that nobody could build or fetch.

## The fix
Once an attempt that every voter took part in has ended with no accept, a voter that has lost that snapshot gives up its accept. It is then unsure for the rest of the term, like any disk that has forgotten, so the quorum rule keeps this safe.
At first it also waited out that attempt's three rescues, which on geostationary links took over a minute. One ballot that falls silent is now enough (`TestADeadCandidateIsGivenUpAfterOneBallotThatAllTookPartIn`).
That was not enough for the 60 s in history 301371 at `8a0ecbeb`, where a voter accepted a candidate before it found the damage. It gave the accept up after 54 s, and the next rescuer waited 16 s more. Now the voter that gives up opens the next ballot at once (`TestTheVoterThatGivesUpACandidateOpensTheNextBallotAtOnce`), and that history passes.
We did not let a ballot count the voters that had not accepted, as those were unsure too.

## What it cost
One attempt at compacting fails first.

## The test
`TestACandidateThatNobodyCanSupplyIsGivenUp` and `TestStrandedWritesShowOnceADeadCandidateIsGivenUp` in `lab/sim`.

A review found that [a restart and a vouch](vouching-after-a-restart-trusts-a-forgotten-vote.md) made such a voter sure again, and fixed that.
