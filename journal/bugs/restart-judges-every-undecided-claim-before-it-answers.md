# A depot that restarts with many undecided claims answers nothing until it has judged them all

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** A restart waits for up to about 10 s, however many conditional writes no epoch has decided. After damage to the disk it waits for all of them, at 20 to 40 s for a million.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

[Journal 255](../255-quiet-keys-and-grouped-lists.md) measured it. The work before the first read of an ordinary key grows with the claims on other keys.

## The cause

Every view waits for the judge. [The verdicts are now saved](../861-saving-the-verdicts.md) beyond about 300,000 claims, so 2.5 million took 6.6 s, where 1.6 million had taken 67. Fewer than that, and those since the last save, are still judged before the first read.

## The test

`lab/bugs/testdata/restart-judges-every-undecided-claim-before-it-answers`, which is expected to fail.
