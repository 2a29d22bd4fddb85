# A counter lacks an increment that the model counts, after a removal and a deadline that loses

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a key that two depots create while out of touch, and a conditional batch that gives it a `ttl` and loses. A client had removed the missing increment.

**Found by:** seed 15 of `TestHistoriesWithDeadlines` at `889feeb3`. The kind and rank are model-labelled.

## How it showed

1. Depot e creates a document by an increment. Depot c sees that, and removes the field.
2. A batch at c gives the document a `ttl` of 4 s, and claims another key, which b has claimed already.
3. Depot b, which has seen none of this, sets the field.
4. After the deadline, c writes to the document again. The links heal, and its batch loses.

The counter then shows b's set alone. The model wants e's increment added to it.

## The cause

The model was right: b's set had seen neither the increment nor its removal. The write that found the document expired left a Taken, to keep the removed increment from the sets of its next document (`editor.keepTaken`). But a Taken held for every set.

## The fix

Such a Taken names its writer's document, and a plain Create names the documents before it, if one with a counter may come back. The increments are kept only from sets that came after theirs (`State.holdsFor`).

That costs one change's name in the Taken, and one for each earlier creator in such a Create.

## The test

`TestARemovedIncrementAddsToASetThatKnewNothingOfItsDocument` in `internal/crdt`, and that history.
