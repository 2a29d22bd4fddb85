# A zone takes its key out of a conditional batch that an absent depot made on 0.2.0, and the rest stands

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Only if a depot on 0.2.0 creates a key under `@home/NAME/` in a conditional batch with other keys, and the home first hears of that after it has opened the zone, and after an epoch has made the batch final. The hold is quarantined, with the alarm `foreign_write`. To upgrade those depots before opening the zone avoids it.

**Found by:** a model, while it mended [the case with a rival](opening-a-zone-tears-an-absent-depots-batch.md). It has been shown only in the simulator. The kind and rank are model-labelled.

## How it showed

An absent depot claimed a crane and wrote a booking in one batch. The zone was opened, and the depot returned. The booking stood, and the crane was free.

## The cause

The batch has no rival, so it stands. The home then quarantines the zone's part, as any write that did not come from it.

## The fix

Half of it is fixed. If no epoch has decided the batch, the home fells it with a claim that is dated just before it (`Homes.felling`). The whole batch is then quarantined, whether or not the key has been granted since. `TestAnUnheardBatchFallsWholeUnlessItIsFinal` in `lab/zonesim` fails without that.

That fails if an epoch holds the batch before it holds the home's claim, as when the home is cut off. The batch is then torn as before, and the home's empty claim may be listed too. The first of these was built and run, and the others were thought through:

| Idea | Against it |
|---|---|
| The home grants what the batch wrote, if the key is still free | It passes the reproduction, but not if the key has been granted since. And it tears a batch that lies wholly in the zone, which is now listed whole: the claim is granted, and the plain edit is quarantined. A fold forgets where a batch began, so the home cannot tell the two kinds apart. It was taken back |
| The depot that proposes an epoch fells such batches first | A cut may hold changes that the proposer has yet to get, as a homecoming's always does. And it may be on 0.2.0 itself |
| Refuse a first opening while a depot on 0.2.0 is away, unless it is a take-over | It would cure this case, though not that of an old depot which is in touch at the opening. But the zone's keys take no writes until it is opened, and the reproduction of the case with a rival needs that opening to succeed |

## The test

`lab/bugs/testdata/unheard-batch-of-an-older-release-is-torn-by-a-zone` is expected to fail.
