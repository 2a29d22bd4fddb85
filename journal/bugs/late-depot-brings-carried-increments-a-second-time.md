# A depot that joins the kept side after `carry-over` can bring a forked side's increments a second time

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a fork, and a depot that heard from the forked side before that side's first epoch and then stayed away until after `carry-over`.

**Found by:** a model auditing the journal. The kind and rank are model-labelled.

## How it showed

A counter of 34, with one increment of 5, read 44 on the kept side.

## The cause

`carry-over` adds what the kept side lacks as increments of its own, so nothing ties them to the originals. [Journal 151](../151-carrying-a-fork-over.md) admitted this.

## The fix

No run can know whether an absent depot has those increments, so it no longer guesses. While a depot on either roster is not known to have taken a side, a document with new increments is listed whole, and the depot is named.
A later run carries it over in place of that listing, once the depot is in touch or has been removed. It does nothing if an operator has settled the listing.

A depot has taken a side if it is current at the kept side, if either side has heard of it on an epoch past the last that they share, or if the copy is its own.

Giving the forked side's changes up at the kept side, as after damage, was worked through and not built. It would leave up to 1,024 marks for each forked writer in every snapshot, and list each carried write again as `recovered`, where a retry would double it.

## What is left

- A depot that took increments from the forked side, though its own listing reached neither side, is on no roster and cannot be waited for.
- A depot that an operator removes can still bring its changes in under a new name, and a leaf hands in its own.

## What it cost

Counters need a second run if a depot has been away since before the fork, or if `--from` is a file and the forked side has other depots. A run reads both rosters once more, which is 600 small documents each.

## The test

`TestIncrementsWaitWhileADepotOnNeitherSideMayBringThem` in `internal/cli`. `lab/bugs/testdata/late-depot-brings-carried-increments-a-second-time` stages it on real nodes.
