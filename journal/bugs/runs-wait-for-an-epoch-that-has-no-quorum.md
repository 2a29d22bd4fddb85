# A depot with many undecided claims took no runs for over a minute, while the epoch that it had folded lacked a quorum

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took 200,000 undecided claims or a restart from saved verdicts, geostationary links, and a vote that lost its quorum after the depot had folded. The depot stayed stale until the vote was given up.

**Found by:** histories 1887 and 8328 of CI's 9,600. The kind and rank are model-labelled.

## The cause

Runs wait for an epoch that is imminent, or their transactions would be judged twice. One that the depot has folded counts as imminent until its ballot's rescues have run out. Those took 25 s on a LAN, and 20 s each over satellites.

The histories had few claims. But a replay that is resumed from a save no longer knows its keys, and so counts as having very many. A real node saves only a replay that has outgrown its memory.

## The fix

Runs no longer wait once nobody has folded or fetched for the ballot in 30 s. A first fix counted from the loss of a quorum of promises, and missed 8328, whose ballot kept a departed voter's promise.
To stop as soon as the quorum is missed would have touched 2 histories of 100, where a depot had been cut off and the others were about to answer.

## The test

`TestRunsDoNotWaitForAnEpochThatHasNoQuorum` in `internal/replica`.
