# An epoch can add a quarantine entry for a retry whose first write stood after all

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** Rare: an operator must retry a `lost-claim` entry that is not final, in a document with a `ttl`, and the batch must then stand after all. In the case that was read the entry was empty, and nothing was lost.

## How it showed

Seven of 20,000 tales with deadlines failed because a fold changed a list. In the shortest, the retry had fallen and was not listed. After the fold it was listed as `lost-claim`. The other six were not read.

## The cause

It is not known. Probably the fold ends the expired document that holds the first write, and the fallen retry then counts as stranded (`crdt/stranded.go`), since nothing shows that its write landed.

## The fix

None has been tried. A fold should decide what is stranded before it expires anything, and keep only that.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/fold-lists-a-retry-whose-write-stood/run`, which is expected to fail.
