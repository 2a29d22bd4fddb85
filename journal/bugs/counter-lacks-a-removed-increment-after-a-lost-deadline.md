# A counter lacks an increment that the model counts, after a removal and a deadline that loses

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a key that two depots create while out of touch, and a conditional batch that gives it a `ttl` and loses. A client had removed the missing increment, so the error may be the model's.

**Found by:** seed 15 of `TestHistoriesWithDeadlines` at `889feeb3`. The kind and rank are model-labelled.

## How it showed

1. Depot e creates a document by an increment. Depot c sees that, and removes the field.
2. A batch at c gives the document a `ttl` of 4 s, and claims another key, which b has claimed already.
3. Depot b, which has seen none of this, sets the field.
4. After the deadline, c writes to the document again. The links heal, and its batch loses.

The counter then shows b's set alone. The model wants e's increment added to it.

## The cause

It has not been traced, and no fix has been tried. The removal had seen the increment, so the answer looks right.
The model may discount the removal because c later took its document for expired. We have left the rule as it is until that is shown.

## The test

`lab/sim/testdata/open.txt` expects that history to fail.
