# A depot that is slow to get a homecoming's epoch lists values that it has since written over

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A depot must take in about 200 MB of changes between a homecoming's cut and its own swap, and write one of the dropped fields again. A retry by filter then puts the old value over the newer.

**Found by:** a model reading the logs of `scatter` on 600 nodes. The kind and rank are model-labelled.

## How it showed

At 33 depots the search for their own dropped values disagreed with the fold's tally. One found 6,618 of 8,414. That run had no audit, so it seemed that values might have been lost.

## The cause

The search needs the overlay as it was at the cut. A pin keeps that for three memtables. After that the cut's changes have been joined with later ones, and a value that has since been overwritten is no longer on the disk.
So the search finds too few. We staged that with small memtables, and it found two of three. The large run's disks are gone, so that this was the cause at all 33 is an inference: a depot that lacks part of the cut finds too many.

**Nothing is lost either way.** A depot whose tally differs says so, and custodians then list all that the fold dropped. But that includes values whose fields the depot had written again, when there was nothing in the list for those writes to settle.

## The fix

Once the custodians' values are all there, the depot settles those whose fields its overlay shows it to have set again. That is one look into the overlay for each value that its own search did not list.

To keep a view of the cut until the swap would spare the custodians too. It was rejected, since it would hold three memtables for minutes at a depot that is already overloaded, and does nothing for one that has yet to get all of the cut.

A value stays listed if its depot has restarted and set the field under a new writer, or if another epoch comes before the custodians' values do. The list then keeps too much, as [it may](../../docs/formats/rules-kept.md#superseded-values).

## The test

`TestADepotThatHasWrittenMuchSinceTheCutListsJustWhatAQuickOneWould` in `internal/replica`.
