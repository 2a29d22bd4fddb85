# A zone's link lists only the documents that match an earlier selector

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The zone seemed empty.

## The cause

The page kept its selector when a link gave a prefix.

## The fix

Such a link drops it.

## The test

"a link to a prefix drops an earlier selector", in `e2e/console/edits.test.js`.
