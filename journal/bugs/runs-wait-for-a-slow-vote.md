# A depot with many undecided claims takes no runs for as long as a vote lasts, and can miss the minute

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes 200,000 undecided claims or a restart from saved verdicts, and a backlog that returns during a vote which waits for a slow voter. The depot is stale until the epoch comes. Nothing is lost.

**Found by:** history 71 in a star, and 4314 of CI's 9,600. The reproduction fails at `9b7a0f44` too, before the changes that led them here. The kind and rank are model-labelled.

## How it showed

Three depots had geostationary links, and the only hub had lost its disk, so the vote needed all three. One could not fold the cut, and had to fetch the candidate.
Another held two runs back for the 24 s that this took. It dropped them at the swap, and needed 6 s to get them again. The swarm converged after 65 s. In the other history runs waited for 37 s, and it took 61.

## The cause

Runs wait for an epoch that is imminent, or their transactions would be judged twice. That wait ends if [nobody works on the ballot](runs-wait-for-an-epoch-that-has-no-quorum.md) for 30 s, but has no bound while somebody does.

## What is left to try

No fix has been tried. The wait could end once it has lasted as long as judging twice would.

## The test

`lab/bugs/testdata/runs-wait-for-a-slow-vote` is expected to fail. It has the other voters fold for 90 s, and first plays the same return with few claims, which must pass.
