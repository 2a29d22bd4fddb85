# If damage takes a delete, the deleted values are listed as `deleted` while the rest of their batch shows

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes damage to every copy of a delete, and a later claim of the same key at that depot which survives. The entry holds only what the client had deleted, so discard it.

**Found by:** history 5250.

## How it showed

A conditional batch wrote two keys. Its depot then deleted one, and claimed it anew. Damage took the delete, with the usual alarm, and spared the claim. The batch's values under that key were listed as `deleted`, while its other key showed.

## The cause

The claim displaces the old document, as it must. But only the delete said which values its writer had seen, so the merge lists them as having raced it.

## What failed

Two trials had a claim repeat the End of the delete that it follows. Both passed the reproduction.

- By `editor.endAgain`, 200 cycles of a lock sent 999 entries, against a bound of 600, and made 399 transactions.
- An exact copy, and only of the plain delete of a document that stood in an epoch, kept to that bound. But like the first it failed `TestABatchStandsOrFallsWholeBesideADeleteThatDamageTook`: the claim itself lost to a batch that had raced the lost delete. By reading, the replay speaks for a lost delete only where it finds no End.

## What is left to try

Give the copy a flag by which the replay passes over it. All eight bits of an End's flags are taken.
An unused pair of them would do, such as `contested` without `clears`. That was not built, since it would mend only the reproduction. Each later claim of the key ousts the old document too, and so would have to repeat every delete since the epoch.

## The test

`lab/bugs/testdata/lost-delete-lists-part-of-a-batch` is expected to fail.
