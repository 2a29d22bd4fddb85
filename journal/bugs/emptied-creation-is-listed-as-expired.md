# A creation whose values had all been removed is listed as an empty `expired` entry

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes two creations of one key that merge, a put that removes all the values of one, and a write at that one's depot after its `ttl`, before it has heard of the other. Discard the empty entry. Nothing is lost.

**Found by:** one of 60,000 mutated tales.

## How it showed

C created a document for a second. B, which had created it too, took that in, removed C's value, and gave it a longer deadline. C found its own expired, and wrote to the key again. After B's next write, C's creation was listed as `expired`, with nothing in it.

## The cause

It has not been traced. The two deadlines raced, which lists all of a document, but no value of this one was left to list.

## The test

`lab/bugs/testdata/emptied-creation-is-listed-as-expired` tells the tale, and is expected to fail.
