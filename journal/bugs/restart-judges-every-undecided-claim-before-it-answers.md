# A depot that restarts with many undecided claims answers nothing until it has judged them all

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a restart after hours of conditional writes with no epoch. The wait was 7 to 10 s for 200,000 claims, and grows with their number.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

[Journal 255](../255-quiet-keys-and-grouped-lists.md) measured it. The work before the first read of an ordinary key grows with the claims on other keys.

## The cause

Verdicts are kept only in memory, and every view waits for the judge. They would have to be saved at each checkpoint, and writes not wait for the replay. No fix has been tried. With [the flat judge](../730-the-flat-judge.md), 1.6 million claims still took 67 s.

## The test

`lab/bugs/testdata/restart-judges-every-undecided-claim-before-it-answers`, which is expected to fail.
