# The model takes a claim that was deleted for a rival of the key's next document

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only the simulator's check was wrong. The nodes answered rightly.

**Found by:** history 53 at `d0a03135`. The kind and rank are model-labelled.

## How it showed

The model said that a claim on a key and a plain creation of it both stood. Only the plain one's document showed.

## The cause

The claim's depot had released it in a batch that lost, and had then deleted the absent key with no condition. From format 10 on that delete holds, and the snapshot had its End. The model knew only of deletes that find a document.

## The fix

The model counts such a delete as giving the claim up, provided that the claim has a value of its own, and none shows (`edit.deletesAgain`).

## The test

The tale `a-plain-delete-after-a-lost-release-frees-the-key` in `lab/sim`, which the old model refuses.
