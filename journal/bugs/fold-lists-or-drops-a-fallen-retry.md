# An epoch can list a fallen retry, or drop its entry, though nothing has happened to it

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** A retry had to fall, and some entry of the same writer's had to be discarded. Then the first write had to be removed, or to expire.

## How it showed

In one of 9,600 simulated histories a fold added an entry that held a retry's removals. In two of 30,000 tales of retries a fold took away the entry of a retry whose original had been discarded.

## The cause

A fallen retry is listed if a discard may have taken its original, and the fold and a reader did not see the same original. A fold prunes the values that their own writer has removed, and a reader took one of those for the original of a removal in another field.
And the End by which a fold expires a document names discarded values too, so those passed for replaced. What a discarded set had seen of a counter outlasts the set, and passed for the original itself.

## The fix

An original is looked for only in its own field, and never among sightings or what may be pruned. A fold's End replaces none. While the original is there, only a discard that really takes it counts (`crdt/retry_stranded.go`).

## What it cost

If an epoch has dropped the original and its writer has had a later entry discarded, a late retry that falls is listed, though its write may have landed. That is now so before the fold as well as after.

## The test

`TestAFoldDoesNotStrandARetryByPruning` in `internal/crdt`, and the tales `fold-keeps-a-stranded-retry-as-it-expires` and `what-a-set-had-seen-is-not-its-original` in `lab/sim`.
