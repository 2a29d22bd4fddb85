# A depot that is restored after its old disk has spoken of a homecoming lists overwritten values as superseded for good

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a restore from a backup that was made before a homecoming, some seconds or more after that homecoming. A retry by filter then puts old values over newer ones.

**Found by:** the script of [another bug](restart-after-a-homecoming-leaves-overwritten-values-listed.md), which failed in 2 of 14 runs once depots gave their word sooner. The kind and rank are model-labelled.

## How it showed

The restored depot listed 50 values that had simply been overwritten, beside the one that had lost. With a pause of 12 s before its disk died, that showed in 2 of 3 runs.

## The cause

An old disk takes a value for beaten if it lacks the write that replaced it. It took that surplus off only once custodians had added the true values.
But its former disk had said that the list was whole, so the custodians had let their spools go.

## The fix

If a list is whole without a search, whatever only that search has listed is settled. The list is whole if an earlier disk has said so, or if the custodians' counts add up.
Each value names the search that listed it, since those of the two disks were otherwise alike. The depot must be current, and have every segment that the catalog names.

Checking the old disk's values against the manifest's tally was rejected: it leaves out those that were replaced since the cut, and those that an operator has discarded.
A flag for "this search did not match" was rejected too, since a long search lists values before it knows that.

If a depot is killed between listing values and saving the file `surplus`, the next search does not know the first for its own. That list keeps too much, as before.

## What it cost

Each dropped value has 8 more bytes of details before compression, the same for all of a search. A depot with a surplus reads two small documents every 2 s. Neither depends on the number of writers.

## The test

`TestARestoredDepotUnlistsOverwrittenValuesThoughItsOldDiskHasSpoken` in `internal/replica`. `lab/bugs/testdata/depot-restored-after-its-word-on-a-homecoming-lists-overwritten-values` stages it on real nodes.
