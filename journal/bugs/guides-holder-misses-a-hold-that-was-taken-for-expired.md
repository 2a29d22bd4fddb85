# A holder that follows the guide does not learn that a cut-off depot has taken its renewed hold

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A program that copied this from the guide or its example at f4a07a2b has the fault, and must be changed.

**Found by:** a model following `docs/applications.md` on real nodes. The kind and rank are model-labelled.

## How it showed

A final hold was renewed in time. A depot that was cut off found it expired, and its claim stood. The example's `findLosses` said nothing. A holder that was itself cut off lost its hold to nobody, and left an entry for each renewal.

## The cause

Both follow the documented rules of expiry, but the guide said that such a depot always loses, advised a time to live of 30 s, and looked only for `lost-claim`. It also did not say that a renewal needs a condition, without which a late one creates an empty hold.

## The fix

The guide has a section on holds that expire, and the example takes `expired` for a loss. The merge is unchanged.

## The test

`TestAHolderLearnsOfAHoldThatWasTakenForExpiredAndOfNoOther`, in `examples/cranes`, through an outage.
