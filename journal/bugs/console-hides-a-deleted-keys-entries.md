# The console does not say that a deleted key has quarantine entries

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use of the console.

**Found by:** a model testing the console in Chromium, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

It said only "No document has this key".

## The cause

It took the entries from the document.

## The fix

It asks the quarantine when there is no document.

## The test

"a deleted key leads to its own entry, which is marked as an increment", in `e2e/console/quarantine.test.js`.
