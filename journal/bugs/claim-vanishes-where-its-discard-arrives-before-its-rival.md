# A depot that hears of its claim's discard before it hears of the rival shows the document that both had replaced

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a lost claim that an operator discards at once, at another depot. By the story, the old document shows only while the rival's write has not arrived.

**Found by:** history 8852 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

1. Depot d deletes a document, and claims its key afresh.
2. Depot b, which has heard of neither, replaces the document with a conditional put.
3. Depot c has all three, and discards b's lost claim.
4. Depot b hears of the discard alone. It shows the document as it was before its own put, and lists nothing.

## The cause

It has not been traced, and no fix has been tried. The discard seems to take effect without waiting for the write that the claim lost to.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
