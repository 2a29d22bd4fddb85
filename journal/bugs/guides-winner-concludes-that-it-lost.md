# A winner that follows the guide concludes that it lost, from another key's entry

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A program that copied this from the guide or its example at f4a07a2b has the fault, and must be changed.

**Found by:** a model following `docs/applications.md` on real nodes. The kind and rank are model-labelled.

## How it showed

`/v1/quarantine?prefix=hold/crane-1` also lists `hold/crane-10`.

## The cause

The guide and its example took a key for a prefix.

## The fix

Both compare the entry's key.

## The test

`TestAHolderLearnsOfAHoldThatWasTakenForExpiredAndOfNoOther`, in `examples/cranes`, through an outage.
