# A compaction drops the empty `deleted` entry of a retry that had fallen where its document was deleted, and then stood again

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Two depots must retry one entry that has a `ttl`. One retry must fall to a batch that later loses, and its depot must renew and delete the document meanwhile. The entry that goes has no values.

**Found by:** the simulator, in 1 of 9,600 histories. The kind and rank are model-labelled.

## How it showed

The quarantine listed `deleted {}`. After an epoch, with no further write, that entry had gone. `e5d8ad3b` does the same.

## The cause

The delete had not been shown the retry, so it left that one's Expiry. A twin stands for the retry's value, and such an Expiry is hidden if it is its writer's last (`State.hideLifetimes`).
Here the last was the renewal's, though the delete had taken that. The fold dropped the renewal's, and the retry's was then the last, and hidden.

## What was tried

Nothing yet. An Expiry that a delete has taken should not count as the last. That changes what a fold keeps, so it needs a rule of a new format.

## The test

`lab/bugs/testdata/compaction-drops-the-empty-entry-of-a-retry-that-fell-and-stood-again` is expected to fail.
