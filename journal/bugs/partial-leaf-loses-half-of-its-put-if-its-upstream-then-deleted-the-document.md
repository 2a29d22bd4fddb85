# A partial leaf silently loses half of a put if its upstream deleted the document afterwards, and was then lost

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an upstream that is cut off, and then lost.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: B1, B7, L1 and L3. Every node showed {"ship": "Ada", "state": "moored"}, which nobody wrote, and nothing was listed.

## The cause

[The fix for a field written again](partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again.md) looked only in documents that stand, and only for fields. After the delete the leaf had neither.

## The fix

It also looks in a document that would stand without the changes that it is to drop. The leaf waits for their writer, and if that is lost it lists the delete, which was that writer's last word. It needs format 11.

## The test

The third case of `TestAPartialLeafsPutIsNotLostBehindLaterRows` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/partial-leaf-loses-half-of-its-put-if-its-upstream-then-deleted-the-document` stages it on real nodes.
