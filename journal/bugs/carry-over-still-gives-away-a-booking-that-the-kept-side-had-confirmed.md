# `carry-over --base` replaces a booking that the kept side had confirmed with the same content, and lists nothing

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a fork in which one side deletes a document and uses its key again, while the other writes what does not show.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

Ada's confirmed booking became Bea's.

## The cause

[An earlier fix](carry-over-gives-a-new-booking-the-fields-of-the-cancelled-one.md) asked only about the kept side's writes that show.

## The fix

It asks about the others too, as the delete alone does.

## The test

`lab/bugs/testdata/carry-over-still-gives-away-a-booking-that-the-kept-side-had-confirmed` stages it on real nodes.
