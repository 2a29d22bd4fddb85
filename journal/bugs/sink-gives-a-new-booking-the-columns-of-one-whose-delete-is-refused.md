# The sink gives a new booking the columns of a cancelled one whose delete the database had refused

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a foreign key or a trigger that holds a delete back, and a new document with that key.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

Bea's row said "paid by Ada".

## The cause

`clearForNewcomers` looked only at the deletes that were in doubt.

## The fix

It looks at every delete that waits. The old columns then stay in `tideline_kept` for 30 days, even if the delete was for good.

## The test

`TestANewcomerGetsNoColumnsOfARowWhoseDeleteWasRefused` in `internal/cli/sink`.
`lab/bugs/testdata/sink-gives-a-new-booking-the-columns-of-one-whose-delete-is-refused` stages it on real nodes.
