# A field loses every value if a retry writes over a set whose past has not arrived, or over a retry of such a set

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took two depots that retry one entry, and a set after the first retry that reached the second depot through another set, an epoch or the quarantine. No release had it.

**Found by:** a developer, by reasoning about another ring.

## How it showed

One depot retried `{"x":3}`. A second set `x` to 8, and a third to 9. A fourth heard of the 9 alone, and retried the same entry over it. The document ended as `{}`, with nothing listed.
So it did with one set, if an epoch held that without the first retry, or if the set had been quarantined and retried. All three were found by reasoning about [the ring that closes after an epoch](ring-that-closes-after-an-epoch-empties-a-field.md).

## The cause

A retry [named only what the values that it wrote over had named](retry-and-set-that-replace-each-other-empty-a-field.md). It cannot know what lies further back, so the ring went unseen.

## The fix

A retry says when it cannot name all that it comes after. It then counts as a possible successor of every replaced copy in its field that has no known one, and a ring that rests on such a guess keeps its values.

## What it cost

The guess may be wrong. The retried value then shows, or is listed as a conflict, though a set had replaced its twin. A removal or a delete always holds.
In 30,000 random stories a replaced value was left in this way 14 times. The old rule left one 83 times in 15,000.

## The test

`TestRetriesInOppositeOrdersLoseNoValue` in `internal/crdt`: "the second of two sets was heard alone", "an epoch holds a set without the copy that it replaced" and "a set is retried in its turn".
