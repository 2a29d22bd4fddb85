# In a zone, a small put gets 413 if it replaces a document of 50,000 fields

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** No release has it.

**Found by:** a model testing the fixes to zones on real nodes. The kind and rank are model-labelled.

## How it showed

A put of 11 bytes was refused as too large.

## The cause

A regression of [the marks of removed fields](late-removal-that-an-epoch-folded-is-unlisted-if-the-successor-set-the-field.md). They were parsed as a client's patch, with its limit on size.

## The fix

They are parsed with no limit.

## The test

`TestASmallPutReplacesAWideDocument` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/small-put-in-a-zone-gets-413-if-it-replaces-a-wide-document` stages it on real nodes.
