# `carry-over --base` gives a new booking the fields that the kept side wrote to the cancelled one

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a fork in which one side deletes a document and uses its key again, while the other adds a field.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The berth read `{"ship": "Bea", "paid": "by Ada"}`, and nothing was listed.

## The cause

A document that the forked side had made anew was merged field by field, unless a deadline was at stake.

## The fix

It is listed if the kept side has written to the old one, as the delete alone would be.

## The test

`TestAKeyThatTheForkedSideUsedAgainIsListedIfTheKeptSideWroteToIt` in `internal/cli`.
`lab/bugs/testdata/carry-over-gives-a-new-booking-the-fields-of-the-cancelled-one` stages it on real nodes.
